package org.nunatak.query.text;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.nunatak.expression.ValueKeyRange;
import org.nunatak.expression.WordScores;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;

/** Converts terms to a segment of the documents that {@link Tokens} describes. Not thread-safe. */
final class SegmentBuilder {
  private final FrequentWords frequentWords;
  private final TermBatchBuilder foldedText = new TermBatchBuilder();
  private final Map<String, FieldInverter> invertersByField = new HashMap<>();
  private final IntArrayList hashes = new IntArrayList();
  private final LongArrayList counterValues = new LongArrayList();
  private final BytesRefBuilder norms = new BytesRefBuilder();

  SegmentBuilder(FrequentWords frequentWords) {
    this.frequentWords = frequentWords;
    // A segment without this field would make the norms of a merged one sparse.
    invertersByField.put(Tokens.STRING_FIELD, new FieldInverter());
  }

  /** Adds the term at {@code index}. Its {@code hash} must be at least that of the previous one. */
  void addDocument(TermBatch terms, int index, long counter, int hash) {
    TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(index)]);
    int wordCount = 0;
    if (terms.getLength(index) > Tokens.MAX_TERM_BYTES) {
      startField(Tokens.OVERLONG_FIELD).addCode(Tokens.PRESENCE_CODE);
    } else {
      foldedText.clear();
      FoldedText.appendTerm(terms, index, foldedText);
      String field = Tokens.getField(kind);
      wordCount = addTokens(field, foldedText.getData(), foldedText.getSizeInBytes());
      if (field.equals(Tokens.STRING_FIELD)) {
        startField(Tokens.LANGUAGE_FIELD).addToken(Tokens.encodeLanguage(terms, index));
      }
    }
    if (ValueKeyRange.hasKeys(kind)) {
      startField(Tokens.VALUE_FIELD)
          .addToken(Tokens.encodeValue(kind, ValueKeyRange.computeKey(terms, index)));
    } else {
      startField(Tokens.VALUE_FIELD).addCode(Tokens.PRESENCE_CODE);
    }
    hashes.add(hash);
    counterValues.add(Tokens.encodeCounter(counter, kind));
    // Lucene reserves the norm 0, and a string without words is never scored.
    norms.append(WordScores.encodeLength(Math.max(1, wordCount)));
  }

  /** Ends the use of this builder. Calls {@code stepListener} every few milliseconds. */
  InvertedSegment buildSegment(Runnable stepListener) {
    SortedMap<String, InvertedField> fields = new TreeMap<>();
    for (Map.Entry<String, FieldInverter> entry : invertersByField.entrySet()) {
      fields.put(entry.getKey(), entry.getValue().invertTokens(stepListener));
    }
    return new InvertedSegment(
        hashes.size(), fields, hashes::getInt, counterValues::getLong, norms::byteAt);
  }

  /** Returns the number of words. */
  private int addTokens(String field, byte[] text, int length) {
    boolean isString = field.equals(Tokens.STRING_FIELD);
    FieldInverter wordField = startField(field);
    FieldInverter trigramField = startField(Tokens.getTrigramField(field));
    trigramField.addCode(Tokens.PRESENCE_CODE);
    int wordCount = 0;
    BytesRef previousWord = null;
    for (WordCursor words = new WordCursor(text, 0, length); words.advanceWord(); wordCount++) {
      BytesRef word = words.getWord();
      boolean hasTrigrams = word.length >= Tokens.TRIGRAM_BYTES;
      int frequentIndex = hasTrigrams ? frequentWords.recordOccurrence(word) : -1;
      boolean needsTrigrams = hasTrigrams && frequentIndex < 0;
      if (frequentIndex >= 0) {
        wordField.addFrequentWord(frequentIndex, word);
      } else if (isString || !hasTrigrams) {
        wordField.addToken(Tokens.encodeWord(word));
      }
      for (int start = 0; needsTrigrams && start + Tokens.TRIGRAM_BYTES <= word.length; start++) {
        if (Tokens.isSampledTrigram(text, word.offset + start, isString)) {
          trigramField.addCode(Tokens.computeTrigramCode(text, word.offset + start));
        }
      }
      if (previousWord != null && isString) {
        wordField.addCode(Tokens.computePairCode(previousWord, word));
      }
      previousWord = word;
    }
    for (int start = 0; start + Tokens.TRIGRAM_BYTES <= length; start++) {
      if (Tokens.isBoundaryTrigram(text, start)) {
        trigramField.addCode(Tokens.computeTrigramCode(text, start));
      }
    }
    return wordCount;
  }

  private FieldInverter startField(String field) {
    FieldInverter inverter = invertersByField.computeIfAbsent(field, _ -> new FieldInverter());
    inverter.advanceToDocument(hashes.size());
    return inverter;
  }
}
