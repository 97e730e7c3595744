package org.nunatak.query.algebra;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Batch;
import org.nunatak.runtime.StoreException;

/** Numbers the variables and constants of a query. The parameters are the first constants. */
public final class Symbols {
  private static final int MAX_SPARE_SLOT_COUNT = 64;

  /** Each pattern holds sets of slots, so the size of the algebra is the product of these two. */
  private static final int MAX_SLOT_COUNT = 10_000;

  private static final int MAX_TRIPLE_PATTERN_COUNT = 20_000;

  /** Each expansion multiplies the planning work of the patterns below it. */
  private static final int MAX_EXPANSION_COUNT = 3;

  private final List<Node> constants = new ArrayList<>();
  private final IntArrayList spareSlots = new IntArrayList();
  private final IntArrayList hiddenSlots = new IntArrayList();
  private final Map<Node, Integer> constantIndexes = new HashMap<>();
  private final List<String> slotNames = new ArrayList<>();
  private final IntArrayList useCounts = new IntArrayList();
  private final BitSet comparedConstants = new BitSet();
  private final List<RankedSearch> rankedSearches = new ArrayList<>();
  private final Map<Integer, Spool> spoolsByNumber = new HashMap<>(0);
  private final int parameterCount;
  private final @Nullable SchemaSource schema;
  private final Determinism determinism;
  private int usedHiddenSlotCount;
  private int triplePatternCount;
  private int textRestrictionCount;
  private int comparisonCount;
  private int expansionCount;
  private boolean hasService;
  private final List<Node> requiredEndpoints = new ArrayList<>();
  private boolean isInPagedQuery;
  private final SubqueryOrder subqueryOrder = new SubqueryOrder(this);

  Symbols(List<Var> parameters, @Nullable SchemaSource schema, Determinism determinism) {
    this.determinism = determinism;
    this.schema = schema;
    parameters.forEach(this::getTextOperand);
    parameterCount = parameters.size();
    checkState(createHiddenSlot() == Batch.ROW_NUMBER_SLOT);
    checkState(createHiddenSlot() == Batch.WEIGHT_SLOT);
  }

  public int getSlotCount() {
    return slotNames.size();
  }

  /** Returns the constants that follow the parameters. */
  public List<Node> getFixedConstants() {
    return constants.subList(parameterCount, constants.size());
  }

  /** Returns the term of {@code operand}, or null for a variable or a parameter. */
  public @Nullable Node findFixedConstant(int operand) {
    return Operands.isConstant(operand) && !isParameter(operand)
        ? constants.get(Operands.getConstantIndex(operand))
        : null;
  }

  /**
   * Returns the term of a constant {@code operand}, or the variable that stands for a parameter.
   */
  Node getConstant(int operand) {
    return constants.get(Operands.getConstantIndex(operand));
  }

  /** Returns null for a query without inference. */
  @Nullable SchemaSource getSchema() {
    return schema;
  }

  /** Returns whether the solutions must not depend on the order in which rows are produced. */
  boolean isDeterministic() {
    return determinism != Determinism.NONE;
  }

  /** Returns whether a query with ORDER BY and a LIMIT or OFFSET encloses the current pattern. */
  boolean isInPagedQuery() {
    return isInPagedQuery;
  }

  void setInPagedQuery(boolean isPaged) {
    isInPagedQuery = isPaged;
  }

  SubqueryOrder getSubqueryOrder() {
    return subqueryOrder;
  }

  Spool getSpool(int number) {
    return requireNonNull(spoolsByNumber.get(number));
  }

  /** A rewrite may have copied a definition with its references, so a number can recur. */
  void setSpool(int number, Spool spool) {
    spoolsByNumber.put(number, spool);
  }

  public int getTriplePatternCount() {
    return triplePatternCount;
  }

  public String getSlotName(int slot) {
    return slotNames.get(slot);
  }

  public boolean isParameter(int operand) {
    return Operands.isConstant(operand) && Operands.getConstantIndex(operand) < parameterCount;
  }

  public int getParameterCount() {
    return parameterCount;
  }

  /** Returns whether the term in a slot is compared by ID with terms from elsewhere. */
  public boolean needsStoreIds(int slot) {
    return useCounts.getInt(slot) > 1;
  }

  /** Returns whether the query does more with a constant than to read its text. */
  public boolean isComparedConstant(int constantIndex) {
    return comparedConstants.get(constantIndex);
  }

  boolean isConstant(Node node) {
    return !node.isVariable() || constantIndexes.containsKey(Var.alloc(node));
  }

  int getConstantOperand(Node node) {
    int operand = getTextOperand(node);
    comparedConstants.set(Operands.getConstantIndex(operand));
    return operand;
  }

  /** Returns the operand of a constant for a use that does not need its ID in the store. */
  int getTextOperand(Node node) {
    return Operands.ofConstant(
        constantIndexes.computeIfAbsent(
            node.isVariable() ? Var.alloc(node) : node,
            key -> {
              constants.add(key);
              return constants.size() - 1;
            }));
  }

  /** Makes {@code variable} a constant whose value each execution sets before it plans. */
  int getComputedOperand(Var variable) {
    int operand = getTextOperand(variable);
    constants.set(Operands.getConstantIndex(operand), NodeValue.nvZERO.asNode());
    return operand;
  }

  public List<RankedSearch> getRankedSearches() {
    return rankedSearches;
  }

  void addRankedSearch(RankedSearch search) {
    rankedSearches.add(search);
  }

  /** Counts one triple pattern or path step, and refuses a query with too many. */
  void recordTriplePattern() {
    checkLimit(++triplePatternCount, MAX_TRIPLE_PATTERN_COUNT, "triple patterns");
  }

  private static void checkLimit(int count, int limit, String quantity) {
    if (count > limit) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the query exceeds the limit of %d %s".formatted(limit, quantity));
    }
  }

  /** Refuses a query with at least {@code slotCount} variables if those are too many. */
  public static void checkSlotCount(int slotCount) {
    checkLimit(
        slotCount, MAX_SLOT_COUNT, "variables, including those of paths, EXISTS and aggregates");
  }

  int createSlot(String name) {
    checkSlotCount(slotNames.size() + 1);
    slotNames.add(name);
    useCounts.add(0);
    return slotNames.size() - 1;
  }

  /** Returns whether the query has a SERVICE pattern. */
  public boolean hasService() {
    return hasService;
  }

  void recordService(OpService service) {
    hasService = true;
    if (!service.getSilent()) {
      requiredEndpoints.add(service.getService());
    }
  }

  /** Returns the endpoint, an IRI or a variable, of each SERVICE without SILENT. */
  public List<Node> listRequiredEndpoints() {
    return List.copyOf(requiredEndpoints);
  }

  /** Counts a {@link DisjunctionExpansion}, and returns whether the query may have it. */
  boolean reserveExpansion() {
    return ++expansionCount <= MAX_EXPANSION_COUNT;
  }

  int createComparisonIndex() {
    return comparisonCount++;
  }

  int createTextRestrictionIndex() {
    return textRestrictionCount++;
  }

  int createHiddenSlot() {
    if (usedHiddenSlotCount == hiddenSlots.size()) {
      hiddenSlots.add(createSlot("?_" + slotNames.size()));
    }
    return hiddenSlots.getInt(usedHiddenSlotCount++);
  }

  /**
   * Creates branches of one union, which share the hidden slots that they allocate: no row passes
   * through two of them. The memory of each step of a plan grows with the slot count.
   */
  List<Pattern> createUnionBranches(List<Supplier<Pattern>> factories) {
    List<Pattern> branches = new ArrayList<>();
    int initialCount = usedHiddenSlotCount;
    int maxCount = initialCount;
    for (Supplier<Pattern> factory : factories) {
      usedHiddenSlotCount = initialCount;
      branches.add(factory.get());
      maxCount = Math.max(maxCount, usedHiddenSlotCount);
    }
    usedHiddenSlotCount = maxCount;
    return branches;
  }

  /** Returns the slots that no pattern uses, for the planner's rewrites. */
  public int[] getSpareSlots() {
    return spareSlots.toIntArray();
  }

  void addSpareSlots(int count) {
    for (int i = 0; i < count && spareSlots.size() < MAX_SPARE_SLOT_COUNT; i++) {
      spareSlots.add(createHiddenSlot());
    }
  }

  /** Records that {@code slot} is bound or compared by one more operator, and returns it. */
  int recordUse(int slot) {
    useCounts.set(slot, useCounts.getInt(slot) + 1);
    return slot;
  }
}
