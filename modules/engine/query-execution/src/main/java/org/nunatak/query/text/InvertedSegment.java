package org.nunatak.query.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntToLongFunction;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.TermVectorsReader;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** A segment on the heap, in the form that {@code IndexWriter.addIndexes} copies into the index. */
final class InvertedSegment extends CodecReader {
  static final Sort DOCUMENT_ORDER = new Sort(new SortField(Tokens.HASH_FIELD, SortField.Type.INT));

  private final int documentCount;
  private final SortedMap<String, InvertedField> fields;
  private final IntToLongFunction hashes;
  private final IntToLongFunction counterValues;
  private final IntToLongFunction norms;
  private final FieldInfos fieldInfos;

  /** Every document has a norm, because Lucene reads dense norms without a search. */
  InvertedSegment(
      int documentCount,
      SortedMap<String, InvertedField> fields,
      IntToLongFunction hashes,
      IntToLongFunction counterValues,
      IntToLongFunction norms) {
    this.documentCount = documentCount;
    this.fields = fields;
    this.hashes = hashes;
    this.counterValues = counterValues;
    this.norms = norms;
    List<FieldInfo> descriptions = new ArrayList<>();
    for (String name : List.of(Tokens.HASH_FIELD, Tokens.COUNTER_FIELD)) {
      descriptions.add(describeField(name, descriptions.size(), IndexOptions.NONE));
    }
    for (String name : fields.keySet()) {
      IndexOptions options =
          name.equals(Tokens.STRING_FIELD) ? IndexOptions.DOCS_AND_FREQS : IndexOptions.DOCS;
      descriptions.add(describeField(name, descriptions.size(), options));
    }
    fieldInfos = new FieldInfos(descriptions.toArray(FieldInfo[]::new));
  }

  private static FieldInfo describeField(String name, int number, IndexOptions options) {
    return new FieldInfo(
        name,
        number,
        /* storeTermVector= */ false,
        /* omitNorms= */ options == IndexOptions.DOCS,
        /* storePayloads= */ false,
        options,
        options == IndexOptions.NONE ? DocValuesType.NUMERIC : DocValuesType.NONE,
        DocValuesSkipIndexType.NONE,
        /* dvGen= */ -1,
        new HashMap<>(),
        /* pointDimensionCount= */ 0,
        /* pointIndexDimensionCount= */ 0,
        /* pointNumBytes= */ 0,
        /* vectorDimension= */ 0,
        VectorEncoding.FLOAT32,
        VectorSimilarityFunction.EUCLIDEAN,
        /* softDeletesField= */ false,
        /* isParentField= */ false);
  }

  long estimateFileBytes() {
    return (long) Long.BYTES * documentCount
        + fields.values().stream().mapToLong(InvertedField::getPostingBytes).sum();
  }

  @Override
  public FieldsProducer getPostingsReader() {
    return new FieldsProducer() {
      @Override
      public Iterator<String> iterator() {
        return fields.keySet().iterator();
      }

      @Override
      public @Nullable Terms terms(String field) {
        return fields.get(field);
      }

      @Override
      public int size() {
        return fields.size();
      }

      @Override
      public void checkIntegrity() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public DocValuesProducer getDocValuesReader() {
    return new EmptyDocValuesProducer() {
      @Override
      public NumericDocValues getNumeric(FieldInfo field) {
        return new DenseValues(field.name.equals(Tokens.HASH_FIELD) ? hashes : counterValues);
      }

      @Override
      public void checkIntegrity() {}
    };
  }

  @Override
  public NormsProducer getNormsReader() {
    return new NormsProducer() {
      @Override
      public NumericDocValues getNorms(FieldInfo field) {
        return new DenseValues(norms);
      }

      @Override
      public void checkIntegrity() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public StoredFieldsReader getFieldsReader() {
    return new EmptyStoredFields();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return fieldInfos;
  }

  @Override
  public LeafMetaData getMetaData() {
    return new LeafMetaData(
        Version.LATEST.major, Version.LATEST, DOCUMENT_ORDER, /* hasBlocks= */ false);
  }

  @Override
  public int numDocs() {
    return documentCount;
  }

  @Override
  public int maxDoc() {
    return documentCount;
  }

  @Override
  public @Nullable Bits getLiveDocs() {
    return null;
  }

  @Override
  public @Nullable TermVectorsReader getTermVectorsReader() {
    return null;
  }

  @Override
  public @Nullable PointsReader getPointsReader() {
    return null;
  }

  @Override
  public @Nullable KnnVectorsReader getVectorReader() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  private static final class EmptyStoredFields extends StoredFieldsReader {
    @Override
    public void document(int document, StoredFieldVisitor visitor) {}

    @Override
    public StoredFieldsReader clone() {
      return this;
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public void close() {}
  }

  private final class DenseValues extends NumericDocValues {
    private final IntToLongFunction values;
    private int document = -1;

    DenseValues(IntToLongFunction values) {
      this.values = values;
    }

    @Override
    public int advance(int target) {
      document = target < documentCount ? target : NO_MORE_DOCS;
      return document;
    }

    @Override
    public boolean advanceExact(int target) {
      return advance(target) == target;
    }

    @Override
    public int nextDoc() {
      return advance(document + 1);
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public long longValue() {
      return values.applyAsLong(document);
    }

    @Override
    public long cost() {
      return documentCount;
    }
  }
}
