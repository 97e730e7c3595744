package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.function.UnaryOperator;
import org.apache.jena.atlas.io.IndentedLineBuffer;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.TransformCopy;
import org.apache.jena.sparql.algebra.Transformer;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.table.TableN;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.serializer.SerializationContext;
import org.apache.jena.sparql.sse.SSE;
import org.apache.jena.sparql.sse.writers.WriterOp;

/**
 * Converts algebra to and from Jena's SSE syntax. That has no variables in VALUES rows, so a
 * parameter there is written as a literal. Callers verify the round trip.
 */
final class AlgebraText {
  private static final RDFDatatype PARAMETER = new BaseDatatype("urn:x-nunatak:parameter");

  private AlgebraText() {}

  static String formatAlgebra(Op op) {
    IndentedLineBuffer text = new IndentedLineBuffer();
    text.setFlatMode(true);
    Op writable =
        replaceTableValues(
            op,
            value ->
                value.isVariable()
                    ? NodeFactory.createLiteralDT(value.getName(), PARAMETER)
                    : value);
    WriterOp.outputNoPrologue(
        text, writable, new SerializationContext(PrefixMapping.Factory.create()));
    return text.asString();
  }

  static Op parseAlgebra(String text) {
    return replaceTableValues(
        SSE.parseOp(text, PrefixMapping.Factory.create()),
        value ->
            value.isLiteral() && value.getLiteralDatatypeURI().equals(PARAMETER.getURI())
                ? Var.alloc(value.getLiteralLexicalForm())
                : value);
  }

  private static Op replaceTableValues(Op op, UnaryOperator<Node> replacement) {
    return Transformer.transform(
        new TransformCopy() {
          @Override
          public Op transform(OpTable source) {
            if (source.getTable().getVars().isEmpty()) {
              return source;
            }
            Table table = new TableN(new ArrayList<>(source.getTable().getVars()));
            source
                .getTable()
                .rows()
                .forEachRemaining(row -> {
                  BindingBuilder replaced = Binding.builder();
                  row.forEach(
                      (variable, value) -> replaced.add(variable, replacement.apply(value)));
                  table.addBinding(replaced.build());
                });
            return OpTable.create(table);
          }
        },
        op);
  }
}
