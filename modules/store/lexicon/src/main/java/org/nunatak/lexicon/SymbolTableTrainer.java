package org.nunatak.lexicon;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds a {@link SymbolTable} from sample terms by repeatedly joining frequent symbol pairs. */
final class SymbolTableTrainer {
  private static final int ROUND_COUNT = 6;

  /** Tokens below 256 are codes, and the others are escaped bytes. */
  private static final int TOKEN_COUNT = 512;

  /** An escaped byte costs 2 bytes, so a one-byte symbol gains more than its length suggests. */
  private static final int SINGLE_BYTE_WEIGHT = 4;

  private record Symbol(long bits, int length) {
    Symbol concatenate(Symbol next) {
      int joinedLength = Math.min(SymbolTable.MAX_SYMBOL_LENGTH, length + next.length);
      return new Symbol(bits | next.bits << (Byte.SIZE * length), joinedLength);
    }
  }

  private static final Comparator<Symbol> LONGEST_FIRST =
      Comparator.comparingInt(Symbol::length).reversed().thenComparingLong(Symbol::bits);

  private SymbolTableTrainer() {}

  /** Returns the table, among those of all rounds, that encodes {@code samples} shortest. */
  static SymbolTable train(List<byte[]> samples) {
    SymbolTable table = SymbolTable.EMPTY;
    SymbolTable bestTable = table;
    long bestSize = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      table = selectSymbols(computeGains(table, samples, round < ROUND_COUNT - 1));
      long size = getEncodedSize(table, samples);
      if (size < bestSize) {
        bestSize = size;
        bestTable = table;
      }
    }
    return bestTable;
  }

  /** Like {@link #train}, for the remainders after the frequent namespaces of {@code samples}. */
  static SymbolTable trainWithNamespaces(List<byte[]> samples) {
    Namespaces namespaces = Namespaces.select(samples);
    ByteSink codes = new ByteSink(1024);
    List<byte[]> remainders =
        samples.stream()
            .map(term ->
                Arrays.copyOfRange(
                    term, namespaces.encodePrefix(term, 0, term.length, codes), term.length))
            .toList();
    return train(remainders).withNamespaces(namespaces);
  }

  static long getEncodedSize(SymbolTable table, List<byte[]> samples) {
    SymbolTable.Encoder encoder = table.createEncoder();
    ByteSink codes = new ByteSink(1024);
    for (byte[] sample : samples) {
      encoder.encode(sample, 0, sample.length, codes);
    }
    return codes.length;
  }

  private static Map<Symbol, Long> computeGains(
      SymbolTable table, List<byte[]> samples, boolean joinsPairs) {
    SymbolTable.Encoder encoder = table.createEncoder();
    int[] counts = new int[TOKEN_COUNT];
    int[] pairCounts = new int[TOKEN_COUNT * TOKEN_COUNT];
    for (byte[] sample : samples) {
      int previousToken = -1;
      for (int offset = 0; offset < sample.length; ) {
        int code = encoder.findCode(sample, offset, sample.length);
        int token = code == SymbolTable.ESCAPE ? 256 + (sample[offset] & 0xff) : code;
        counts[token]++;
        if (previousToken >= 0) {
          pairCounts[previousToken * TOKEN_COUNT + token]++;
        }
        previousToken = token;
        offset += code == SymbolTable.ESCAPE ? 1 : table.getLength(code);
      }
    }
    Map<Symbol, Long> gains = new HashMap<>();
    for (int token = 0; token < TOKEN_COUNT; token++) {
      if (counts[token] == 0) {
        continue;
      }
      Symbol symbol = getSymbol(table, token);
      long weight = symbol.length == 1 ? SINGLE_BYTE_WEIGHT : symbol.length;
      gains.merge(symbol, weight * counts[token], Long::sum);
      if (joinsPairs && symbol.length < SymbolTable.MAX_SYMBOL_LENGTH) {
        for (int next = 0; next < TOKEN_COUNT; next++) {
          long count = pairCounts[token * TOKEN_COUNT + next];
          if (count > 2) {
            Symbol joined = symbol.concatenate(getSymbol(table, next));
            gains.merge(joined, count * joined.length, Long::sum);
          }
        }
      }
    }
    return gains;
  }

  private static Symbol getSymbol(SymbolTable table, int token) {
    return token < 256
        ? new Symbol(table.getSymbol(token), table.getLength(token))
        : new Symbol(token - 256, 1);
  }

  private static SymbolTable selectSymbols(Map<Symbol, Long> gains) {
    List<Symbol> selected =
        gains.entrySet().stream()
            .sorted(
                Map.Entry.<Symbol, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry::getKey, LONGEST_FIRST))
            .limit(SymbolTable.MAX_SYMBOL_COUNT)
            .map(Map.Entry::getKey)
            .sorted(LONGEST_FIRST)
            .toList();
    byte[] lengths = new byte[selected.size()];
    for (int code = 0; code < lengths.length; code++) {
      lengths[code] = (byte) selected.get(code).length;
    }
    return new SymbolTable(selected.stream().mapToLong(Symbol::bits).toArray(), lengths);
  }
}
