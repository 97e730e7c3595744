package org.nunatak.term;

import java.util.Iterator;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.jspecify.annotations.Nullable;

/** Jena's datatypes, without the record that it keeps forever of each datatype that it parses. */
final class FixedDatatypeRegistry extends TypeMapper {
  private final TypeMapper knownTypes;

  FixedDatatypeRegistry(TypeMapper knownTypes) {
    this.knownTypes = knownTypes;
  }

  @Override
  public @Nullable RDFDatatype getSafeTypeByName(@Nullable String iri) {
    if (iri == null) {
      return null;
    }
    RDFDatatype datatype = knownTypes.getTypeByName(iri);
    return datatype != null ? datatype : new BaseDatatype(iri);
  }

  @Override
  public @Nullable RDFDatatype getTypeByName(@Nullable String iri) {
    return knownTypes.getTypeByName(iri);
  }

  @Override
  public @Nullable RDFDatatype getTypeByClass(Class<?> type) {
    return knownTypes.getTypeByClass(type);
  }

  @Override
  public @Nullable RDFDatatype getTypeByValue(Object value) {
    return knownTypes.getTypeByValue(value);
  }

  @Override
  public Iterator<RDFDatatype> listTypes() {
    return knownTypes.listTypes();
  }

  @Override
  public void registerDatatype(RDFDatatype datatype) {
    knownTypes.registerDatatype(datatype);
  }

  @Override
  public void unregisterDatatype(RDFDatatype datatype) {
    knownTypes.unregisterDatatype(datatype);
  }
}
