package org.nunatak.expression;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDecimals;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * SUM and AVG. Each numeric type has its own exact subtotal, and a floating-point result is rounded
 * once, so it depends neither on the order of the rows nor on how they were divided.
 */
final class SumAccumulator implements Accumulator {
  // The fields of a group in the states array.
  private static final int COUNT = 0;
  private static final int FLAGS = 1;
  private static final int INTEGER_SUM = 2;
  private static final int DECIMAL_SUM = 3;
  private static final int FIELD_COUNT = 4;

  private static final long HAS_DECIMAL = 1;
  private static final long HAS_FLOAT = 2;
  private static final long HAS_DOUBLE = 4;
  private static final long FAILED = 8;
  private static final long HAS_POSITIVE_INFINITY = 16;
  private static final long HAS_NEGATIVE_INFINITY = 32;

  /** Both flags together make the result NaN. */
  private static final long NOT_FINITE = HAS_POSITIVE_INFINITY | HAS_NEGATIVE_INFINITY;

  /** A subtotal beyond this moves to {@link #bigSums}, so that adding two cannot overflow. */
  private static final long SUBTOTAL_LIMIT = 1L << 61;

  private final QueryTerms terms;
  private final boolean averages;
  private final boolean returnsPartialSums;
  private boolean addsPartialResults;
  private final EvaluationFrame frame = new EvaluationFrame();
  private final Evaluator argument = new ColumnEvaluator(frame, 0);
  private final Int2ObjectOpenHashMap<BigDecimal> bigSums = new Int2ObjectOpenHashMap<>();
  private final DoubleSums doubleSums = new DoubleSums();
  private long[] states = new long[0];

  SumAccumulator(QueryTerms terms, Aggregate function) {
    this.terms = terms;
    this.averages = function.kind() == Aggregate.Kind.AVG;
    this.addsPartialResults = function.addsPartialSums();
    this.returnsPartialSums = function.returnsPartialSums();
  }

  @Override
  public void add(int[] groups, long[] values, int count) {
    if (count == 0 || !tryAddInlineNumbers(groups, values, count)) {
      addRows(groups, values, null, count);
    }
  }

  /** Adds the values and returns true, if they are all inline integers or all inline decimals. */
  private boolean tryAddInlineNumbers(int[] groups, long[] values, int count) {
    long differences = 0;
    int maxGroup = 0;
    for (int row = 0; row < count; row++) {
      differences |= values[row] ^ values[0];
      maxGroup = Math.max(maxGroup, groups[row]);
    }
    boolean isDecimal = TermIds.getTag(values[0]) == TermIds.TAG_DECIMAL;
    if (TermIds.getTag(differences) != 0 || !(isDecimal || InlineIntegers.isInteger(values[0]))) {
      return false;
    }
    reserveGroup(maxGroup);
    for (int row = 0; row < count; row++) {
      int group = groups[row];
      states[group * FIELD_COUNT + COUNT]++;
      if (isDecimal) {
        states[group * FIELD_COUNT + FLAGS] |= HAS_DECIMAL;
        addExact(group, DECIMAL_SUM, InlineDecimals.getUnscaledValue(values[row]));
      } else {
        addExact(group, INTEGER_SUM, InlineIntegers.getValue(values[row]));
      }
    }
    return true;
  }

  @Override
  public void addWeighted(int[] groups, long[] values, long[] weights, int count) {
    long weightBits = 0;
    for (int row = 0; row < count; row++) {
      weightBits |= weights[row];
    }
    if (weightBits >>> 1 == 0) {
      add(groups, values, count);
    } else {
      addRows(groups, values, weights, count);
    }
  }

  private void addRows(int[] groups, long[] values, long @Nullable [] weights, int count) {
    frame.openBatch(new long[][] {values}, null, count, terms);
    try {
      for (int row = 0; row < count; ) {
        int firstRow = row;
        long weight = 0;
        do {
          weight += weights == null ? 1 : Math.max(1, weights[row]);
          row++;
        } while (row < count && values[row] == values[firstRow] && groups[row] == groups[firstRow]);
        addRun(groups[firstRow], firstRow, values[firstRow], weight);
      }
    } finally {
      frame.closeBatch();
    }
  }

  /** Adds {@code id}, which is the value of {@code row}, {@code weight} times. */
  private void addRun(int group, int row, long id, long weight) {
    int offset = reserveGroup(group);
    states[offset + COUNT] += weight;
    if (InlineIntegers.isInteger(id)) {
      addProduct(group, INTEGER_SUM, InlineIntegers.getValue(id), weight);
    } else if (TermIds.getTag(id) == TermIds.TAG_DECIMAL) {
      addProduct(group, DECIMAL_SUM, InlineDecimals.getUnscaledValue(id), weight);
      states[offset + FLAGS] |= HAS_DECIMAL;
    } else if (TermIds.isComputedNumber(id) && !ComputedNumbers.isQuotient(id)) {
      addDouble(group, ComputedNumbers.getDouble(id), weight);
      states[offset + FLAGS] |=
          ComputedNumbers.getType(id) == NumberType.FLOAT ? HAS_FLOAT : HAS_DOUBLE;
    } else {
      frame.moveTo(row);
      Value value = argument.evaluate();
      long flags = value == null ? FAILED : addValue(group, value, weight);
      states[offset + FLAGS] |= flags;
    }
  }

  @Override
  public void merge(Accumulator other, int[] groupMap) {
    SumAccumulator source = (SumAccumulator) other;
    for (int from = 0; from < source.states.length; from += FIELD_COUNT) {
      if (source.states[from + COUNT] > 0) {
        int group = groupMap[from / FIELD_COUNT];
        int offset = reserveGroup(group);
        states[offset + COUNT] += source.states[from + COUNT];
        states[offset + FLAGS] |= source.states[from + FLAGS];
        addExact(group, INTEGER_SUM, source.states[from + INTEGER_SUM]);
        addExact(group, DECIMAL_SUM, source.states[from + DECIMAL_SUM]);
      }
    }
    doubleSums.mergeSums(source.doubleSums, groupMap);
    source
        .bigSums
        .int2ObjectEntrySet()
        .forEach(entry -> addBig(groupMap[entry.getIntKey()], entry.getValue()));
  }

  @Override
  public long[] getResults(int groupCount, boolean needsStoreIds) {
    return computeResults(groupCount, returnsPartialSums, needsStoreIds && !returnsPartialSums);
  }

  @Override
  public long[] getPartialResults(int groupCount) {
    return computeResults(groupCount, true, false);
  }

  /** Adds {@code sum} to {@code group}, and returns the flags that it sets. */
  private long addPartialSum(int group, PartialSum sum, long weight) {
    doubleSums.addProduct(group, sum.high(), weight);
    doubleSums.addProduct(group, sum.low(), weight);
    if (sum.remainder().signum() != 0) {
      addBig(group, sum.remainder().multiply(BigDecimal.valueOf(weight)));
    }
    return sum.type() == NumberType.FLOAT ? HAS_FLOAT : HAS_DOUBLE;
  }

  @Override
  public void expectPartialResults() {
    addsPartialResults = true;
  }

  @Override
  public void setRowCount(int group, long rowCount) {
    int offset = reserveGroup(group);
    states[offset + COUNT] = rowCount;
  }

  private long[] computeResults(int groupCount, boolean isPartial, boolean needsStoreIds) {
    long[] ids = new long[groupCount];
    TermBatchBuilder otherResults = new TermBatchBuilder();
    IntArrayList otherGroups = new IntArrayList();
    Value result = new Value();
    for (int group = 0; group < groupCount; group++) {
      int offset = reserveGroup(group);
      if ((states[offset + FLAGS] & FAILED) == 0) {
        ids[group] = computeResult(group, isPartial, result).getId();
        if (needsStoreIds ? !QueryTerms.isCanonical(ids[group]) : ids[group] == TermIds.UNBOUND) {
          result.addTo(otherResults);
          otherGroups.add(group);
        }
      }
    }
    TermBatch batch = otherResults.buildView();
    long[] otherIds = needsStoreIds ? terms.resolveTerms(batch) : terms.registerTerms(batch);
    for (int index = 0; index < otherIds.length; index++) {
      ids[otherGroups.getInt(index)] = otherIds[index];
    }
    return ids;
  }

  /** Groups whose values have one numeric type need no {@link BigDecimal}. */
  private Value computeResult(int group, boolean isPartial, Value result) {
    int offset = group * FIELD_COUNT;
    long flags = states[offset + FLAGS];
    long divisor = averages && !isPartial ? states[offset + COUNT] : 0;
    if ((flags & (HAS_FLOAT | HAS_DOUBLE)) != 0) {
      return computeFloatingPointResult(group, isPartial, divisor, result);
    }
    long integerSum = states[offset + INTEGER_SUM];
    long decimalSum = states[offset + DECIMAL_SUM];
    if (!bigSums.containsKey(group)) {
      if (flags == 0) {
        return divisor == 0
            ? result.setInteger(integerSum)
            : result.setQuotient(integerSum, divisor);
      }
      if (flags == HAS_DECIMAL && integerSum == 0 && divisor < Integer.MAX_VALUE) {
        return result.setQuotient(decimalSum, Math.max(1, divisor) * InlineDecimals.ONE);
      }
    }
    BigDecimal exactSum = getExactSum(group);
    if (divisor != 0) {
      return result.setDecimal(Arithmetic.divideDecimals(exactSum, BigDecimal.valueOf(divisor)));
    }
    return flags == 0 ? result.setInteger(exactSum) : result.setDecimal(exactSum);
  }

  @Override
  public long getSizeInBytes() {
    return (long) Long.BYTES * states.length + 128L * bigSums.size() + doubleSums.getSizeInBytes();
  }

  /** Adds {@code value} to {@code group} and returns the flags that it sets. */
  private long addValue(int group, Value value, long weight) {
    if (addsPartialResults && PartialSum.isPartialSum(value)) {
      return addPartialSum(group, PartialSum.parseValue(value), weight);
    }
    NumberType type = value.isOversized() ? NumberType.NONE : value.getNumberType();
    switch (type) {
      case INTEGER -> addProduct(group, INTEGER_SUM, value.getExactValue(), weight);
      case DECIMAL -> addProduct(group, DECIMAL_SUM, value.getExactValue(), weight);
      case BIG -> addBig(group, value.getDecimal().multiply(BigDecimal.valueOf(weight)));
      case FLOAT, DOUBLE -> addDouble(group, value.getDouble(), weight);
      case NONE -> {}
    }
    return switch (type) {
      case INTEGER -> 0;
      case DECIMAL -> HAS_DECIMAL;
      case BIG -> value.isInteger() ? 0 : HAS_DECIMAL;
      case FLOAT -> HAS_FLOAT;
      case DOUBLE -> HAS_DOUBLE;
      case NONE -> FAILED;
    };
  }

  /** {@code divisor} is 0 for a sum. */
  private Value computeFloatingPointResult(
      int group, boolean isPartial, long divisor, Value result) {
    long flags = states[group * FIELD_COUNT + FLAGS];
    NumberType type = (flags & HAS_DOUBLE) != 0 ? NumberType.DOUBLE : NumberType.FLOAT;
    if ((flags & NOT_FINITE) != 0) {
      return result.setFloatingPoint(
          type,
          ((flags & HAS_POSITIVE_INFINITY) == 0 ? 0 : Double.POSITIVE_INFINITY)
              + ((flags & HAS_NEGATIVE_INFINITY) == 0 ? 0 : Double.NEGATIVE_INFINITY));
    }
    PartialSum sum =
        new PartialSum(
            type,
            doubleSums.getHigh(group),
            doubleSums.getLow(group),
            doubleSums.getRemainder(group).add(getExactSum(group)));
    if (isPartial) {
      return sum.storeValue(result);
    }
    double rounded = sum.roundValue();
    return result.setFloatingPoint(
        type,
        type == NumberType.DOUBLE
            ? rounded / Math.max(1, divisor)
            : (float) rounded / (float) Math.max(1, divisor));
  }

  private BigDecimal getExactSum(int group) {
    int offset = group * FIELD_COUNT;
    return bigSums
        .getOrDefault(group, BigDecimal.ZERO)
        .add(BigDecimal.valueOf(states[offset + INTEGER_SUM]))
        .add(BigDecimal.valueOf(states[offset + DECIMAL_SUM], InlineDecimals.SCALE));
  }

  private void addExact(int group, int field, long value) {
    int index = group * FIELD_COUNT + field;
    states[index] += value;
    if (Math.abs(states[index]) > SUBTOTAL_LIMIT) {
      addBig(group, convertToBig(field, states[index]));
      states[index] = 0;
    }
  }

  private void addProduct(int group, int field, long value, long weight) {
    long product = LongMath.saturatedMultiply(value, weight);
    if (product >= -SUBTOTAL_LIMIT && product <= SUBTOTAL_LIMIT) {
      addExact(group, field, product);
    } else {
      addBig(group, convertToBig(field, value).multiply(BigDecimal.valueOf(weight)));
    }
  }

  private static BigDecimal convertToBig(int field, long value) {
    return BigDecimal.valueOf(value, field == DECIMAL_SUM ? InlineDecimals.SCALE : 0);
  }

  private void addDouble(int group, double value, long weight) {
    if (Double.isFinite(value)) {
      doubleSums.addProduct(group, value, weight);
    } else {
      states[group * FIELD_COUNT + FLAGS] |=
          Double.isNaN(value)
              ? NOT_FINITE
              : value > 0 ? HAS_POSITIVE_INFINITY : HAS_NEGATIVE_INFINITY;
    }
  }

  private void addBig(int group, BigDecimal value) {
    bigSums.put(group, bigSums.getOrDefault(group, BigDecimal.ZERO).add(value));
  }

  /** Returns the offset of the fields of {@code group}. */
  private int reserveGroup(int group) {
    int offset = group * FIELD_COUNT;
    if (offset >= states.length) {
      states = Arrays.copyOf(states, Math.max(offset + FIELD_COUNT, 2 * states.length));
    }
    return offset;
  }
}
