package org.nunatak.lexicon;

import java.nio.ByteBuffer;
import java.util.List;
import org.nunatak.term.TermBytes;

/** The tables of a segment. IRIs and text have few symbols in common, so each has its own. */
record SymbolTables(SymbolTable resources, SymbolTable literals) {
  static final SymbolTables EMPTY = new SymbolTables(SymbolTable.EMPTY, SymbolTable.EMPTY);

  private static final int MIN_SAMPLE_COUNT = 12;

  /**
   * An existing table is kept unless a new one encodes the sample this much shorter. Every change
   * of table makes later merges encode terms again, so sampling noise must not cause one.
   */
  private static final double MIN_RETRAINING_GAIN = 1.12;

  static boolean isLiteral(byte typeByte) {
    return typeByte != TermBytes.IRI && typeByte != TermBytes.BLANK;
  }

  static SymbolTables read(ByteBuffer source) {
    return new SymbolTables(SymbolTable.read(source), SymbolTable.read(source));
  }

  void write(ByteBuffer target) {
    resources.write(target);
    literals.write(target);
  }

  int getSerializedSize() {
    return resources.getSerializedSize() + literals.getSerializedSize();
  }

  SymbolTable getTable(boolean isLiteral) {
    return isLiteral ? literals : resources;
  }

  boolean isEmpty() {
    return resources.isEmpty() && literals.isEmpty();
  }

  /** Returns tables for the shuffled {@code samples}, keeping each of these that fits them. */
  SymbolTables adaptTo(List<byte[]> samples, boolean allowsNamespaces) {
    return new SymbolTables(
        chooseTable(
            resources,
            samples.stream().filter(term -> !isLiteral(term[0])).toList(),
            allowsNamespaces),
        chooseTable(literals, samples.stream().filter(term -> isLiteral(term[0])).toList(), false));
  }

  private static SymbolTable chooseTable(
      SymbolTable existingTable, List<byte[]> samples, boolean usesNamespaces) {
    if (samples.size() < MIN_SAMPLE_COUNT) {
      return existingTable;
    }
    int trainingCount = samples.size() * 2 / 3;
    List<byte[]> training = samples.subList(0, trainingCount);
    SymbolTable trainedTable =
        usesNamespaces
            ? SymbolTableTrainer.trainWithNamespaces(training)
            : SymbolTableTrainer.train(training);
    List<byte[]> heldOut = samples.subList(trainingCount, samples.size());
    return SymbolTableTrainer.getEncodedSize(existingTable, heldOut)
            > MIN_RETRAINING_GAIN * SymbolTableTrainer.getEncodedSize(trainedTable, heldOut)
        ? trainedTable
        : existingTable;
  }
}
