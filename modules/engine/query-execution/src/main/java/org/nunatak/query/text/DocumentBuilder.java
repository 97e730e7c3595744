package org.nunatak.query.text;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BytesRef;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;

/** Converts terms to the documents that {@link Tokens} describes. Not thread-safe. */
final class DocumentBuilder {
  private final FrequentWords frequentWords;
  private final TermBatchBuilder foldedText = new TermBatchBuilder();
  private final TokenList tokens = new TokenList();
  private final Field stringField = createField(Tokens.STRING_FIELD, true);
  private final Field otherField = createField(Tokens.OTHER_FIELD, false);
  private final Field templateField = createField(Tokens.TEMPLATE_FIELD, false);
  private final Field overlongField = createField(Tokens.OVERLONG_FIELD, false);
  private final Field hashField = new NumericDocValuesField(Tokens.HASH_FIELD, 0);
  private final Field counterField = new NumericDocValuesField(Tokens.COUNTER_FIELD, 0);

  /** The tokens of one document. */
  static final class TokenList extends TokenStream {
    private final BytesTermAttribute attribute = addAttribute(BytesTermAttribute.class);
    private final List<BytesRef> values = new ArrayList<>();
    private int nextIndex;
    private int wordCount;

    int getWordCount() {
      return wordCount;
    }

    @Override
    public void reset() {
      clearAttributes();
      nextIndex = 0;
    }

    @Override
    public boolean incrementToken() {
      if (nextIndex == values.size()) {
        return false;
      }
      attribute.setBytesRef(values.get(nextIndex++));
      return true;
    }
  }

  DocumentBuilder(FrequentWords frequentWords) {
    this.frequentWords = frequentWords;
  }

  /** Returns the document of the term at {@code index}, which is valid until the next call. */
  List<Field> buildDocument(TermBatch terms, int index, long counter, int hash) {
    TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(index)]);
    hashField.setLongValue(hash);
    counterField.setLongValue(Tokens.encodeCounter(counter, kind));
    tokens.values.clear();
    tokens.values.add(Tokens.PRESENCE);
    if (terms.getLength(index) > Tokens.MAX_TERM_BYTES) {
      return List.of(hashField, counterField, overlongField);
    }
    foldedText.clear();
    FoldedText.appendTerm(terms, index, foldedText);
    boolean isString = Tokens.getField(kind).equals(Tokens.STRING_FIELD);
    addTokens(foldedText.getData(), foldedText.getSizeInBytes(), isString);
    if (!isString) {
      return List.of(
          hashField, counterField, kind == TermKind.TEMPLATE ? templateField : otherField);
    }
    Field languageField =
        new StringField(Tokens.LANGUAGE_FIELD, Tokens.encodeLanguage(terms, index), Field.Store.NO);
    return List.of(hashField, counterField, stringField, languageField);
  }

  private void addTokens(byte[] text, int length, boolean isString) {
    tokens.wordCount = 0;
    BytesRef previousWord = null;
    for (WordCursor words = new WordCursor(text, 0, length); words.advanceWord(); ) {
      BytesRef word = words.getWord();
      boolean needsTrigrams =
          word.length >= Tokens.TRIGRAM_BYTES && !frequentWords.recordOccurrence(word);
      if (isString || !needsTrigrams) {
        tokens.values.add(Tokens.encodeWord(word));
      }
      for (int start = 0; needsTrigrams && start + Tokens.TRIGRAM_BYTES <= word.length; start++) {
        if (Tokens.isSampledTrigram(text, word.offset + start, isString)) {
          tokens.values.add(Tokens.encodeTrigram(text, word.offset + start));
        }
      }
      if (previousWord != null && isString) {
        tokens.values.add(Tokens.encodePair(previousWord, word));
      }
      previousWord = word;
      tokens.wordCount++;
    }
    for (int start = 0; start + Tokens.TRIGRAM_BYTES <= length; start++) {
      if (Tokens.isBoundaryTrigram(text, start)) {
        tokens.values.add(Tokens.encodeTrigram(text, start));
      }
    }
  }

  private Field createField(String name, boolean isScored) {
    FieldType type = new FieldType();
    type.setIndexOptions(isScored ? IndexOptions.DOCS_AND_FREQS : IndexOptions.DOCS);
    type.setOmitNorms(!isScored);
    return new Field(name, tokens, type);
  }
}
