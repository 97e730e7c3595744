package org.nunatak.bench.workload;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Hashing;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.Link;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.workload.EntityType.Attribute;
import org.nunatak.bench.workload.EntityType.Domain;
import org.nunatak.bench.workload.EntityType.Relation;
import org.nunatak.bench.workload.JoinBranch.Node;
import org.nunatak.bench.workload.JoinBranch.Variable;
import org.nunatak.bench.workload.JoinShape.Aggregation;
import org.nunatak.bench.workload.JoinShape.AnchorForm;

/**
 * Draws one join tree over the schema, with 1 to 5 edges and up to 6 attributes.
 *
 * <p>An answer is checked against the revisions that it names, so no revision may decide whether
 * its own protein has rows. Hence the annotations of at most one variable are read, they have
 * conditions only inside {@code OPTIONAL}, and only those of a constant are read with a limit.
 */
final class JoinShapeGenerator {
  /** Each kind occurs in proportion to its share of the roots. */
  private static final ImmutableList<Kind> ROOT_KINDS =
      ImmutableMultiset.<Kind>builder()
          .addAll(List.of(Kind.values()))
          .addCopies(Kind.PROTEIN, 9)
          .addCopies(Kind.PAPER, 6)
          .addCopies(Kind.COMPOUND, 5)
          .addCopies(Kind.GENE, 3)
          .addCopies(Kind.AUTHOR, 2)
          .addCopies(Kind.TRIAL, 2)
          .addCopies(Kind.ASSAY, 2)
          .build()
          .asList();

  private static final ImmutableList<Integer> EDGE_COUNTS =
      ImmutableList.of(1, 1, 2, 2, 2, 2, 3, 3, 3, 4, 4, 5);
  private static final ImmutableList<Integer> LIMITS = ImmutableList.of(5, 10, 20, 50, 100);
  private static final int MAX_ATTRIBUTE_COUNT = 6;
  private static final int MAX_KEY_COUNT = 6;
  private static final int ATTEMPT_COUNT = 20;

  /** Bounds the product of the mean fan-outs of all edges. One edge may exceed it. */
  private static final double MAX_MEAN_ROW_COUNT = 150;

  /** Where a node lies, which decides what can be attached to it. */
  private enum Scope {
    REQUIRED,
    OPTIONAL,
    /** Inside {@code EXISTS}, whose variables cannot be projected. */
    EXISTS
  }

  /**
   * A node of the growing tree.
   *
   * @param usedProperties the relations and attributes that it has already
   * @param isCurated whether commits change which entities it matches
   * @param mustMatch whether its branches must not remove solutions
   */
  private record OpenNode(
      Node node, Scope scope, boolean isCurated, boolean mustMatch, Set<Object> usedProperties) {
    OpenNode(Node node, Scope scope, boolean isCurated, boolean mustMatch) {
      this(node, scope, isCurated, mustMatch, Sets.newIdentityHashSet());
    }
  }

  private final Random random;
  private final VariableNamer namer;
  private final Aggregation aggregation;
  private final boolean hasLimit;
  private final List<OpenNode> nodes = new ArrayList<>();
  private final List<String> projectedVariables = new ArrayList<>();
  private final List<Integer> sortableColumns = new ArrayList<>();
  private Shape.CurationVariables curationVariables = new Shape.CurationVariables("", "");
  private double meanRowCount = 1;

  private JoinShapeGenerator(long seed) {
    random = new Random(seed);
    namer = new VariableNamer(random);
    aggregation =
        drawBoolean(0.7)
            ? Aggregation.NONE
            : drawBoolean(0.5) ? Aggregation.DISTINCT : Aggregation.COUNT;
    hasLimit = drawBoolean(0.35);
  }

  static JoinShape generateShape(int index) {
    for (int attempt = 0; ; attempt++) {
      JoinShape shape = new JoinShapeGenerator(Hashing.mix(index, attempt)).tryGenerateShape();
      if (shape != null) {
        return shape;
      }
    }
  }

  /** Returns null if the tree projects no variable. */
  private @Nullable JoinShape tryGenerateShape() {
    Kind kind = drawElement(ROOT_KINDS);
    AnchorForm form =
        kind == Kind.GENE && drawBoolean(0.5)
            ? AnchorForm.SYMBOL
            : drawBoolean(0.15) ? AnchorForm.VALUES : AnchorForm.IRI;
    int keyCount = form == AnchorForm.VALUES ? random.nextInt(1, MAX_KEY_COUNT + 1) : 1;
    meanRowCount = keyCount;
    Node root = createNode(EntityType.getType(kind), form != AnchorForm.IRI);
    nodes.add(new OpenNode(root, Scope.REQUIRED, false, false));

    int edgeCount = drawElement(EDGE_COUNTS);
    for (int attempt = 0; attempt < ATTEMPT_COUNT && nodes.size() <= edgeCount; attempt++) {
      tryAddEdge(drawBoolean(0.6) ? nodes.getLast() : drawElement(nodes));
    }
    for (int count = random.nextInt(1, MAX_ATTRIBUTE_COUNT + 1); count > 0; count--) {
      tryAddAttribute(drawBoolean(0.3) ? nodes.getLast() : drawElement(nodes));
    }
    if (nodes.size() == 1 || projectedVariables.isEmpty()) {
      return null;
    }
    return new JoinShape(
        "join-" + (nodes.size() - 1),
        new JoinShape.Anchor(kind, form, keyCount, selectHubLink(kind)),
        root,
        createProjection(),
        curationVariables,
        drawBoolean(0.25) ? random : null);
  }

  /** Prefers a link that the tree follows backward from its root. */
  private @Nullable Link selectHubLink(Kind kind) {
    Set<Object> usedProperties = nodes.getFirst().usedProperties();
    return EntityType.getType(kind).relations.stream()
        .filter(Relation::isInverse)
        .max(Comparator.comparing(usedProperties::contains))
        .map(Relation::link)
        .orElse(null);
  }

  private JoinShape.Projection createProjection() {
    if (aggregation == Aggregation.COUNT) {
      sortableColumns.add(createVariable("count", true).column());
    }
    int sortColumn =
        sortableColumns.isEmpty() || drawBoolean(0.2)
            ? RowLimit.UNSORTED
            : sortableColumns.getLast();
    return new JoinShape.Projection(
        projectedVariables,
        aggregation,
        hasLimit ? new RowLimit(drawElement(LIMITS), sortColumn, drawBoolean(0.7)) : null);
  }

  private void tryAddEdge(OpenNode parent) {
    boolean readsAnnotations = canReadAnnotations(parent) && drawBoolean(0.4);
    Relation relation =
        readsAnnotations
            ? EntityType.PROTEIN_ANNOTATION
            : drawElement(parent.node().type().relations);
    boolean isFirstEdge = nodes.size() == 1;
    if ((parent.isCurated() && relation.isInverse())
        || (!isFirstEdge && meanRowCount * relation.meanFanOut() > MAX_MEAN_ROW_COUNT)
        || !parent.usedProperties().add(relation)) {
      return;
    }
    meanRowCount *= Math.max(1, relation.meanFanOut());
    if (readsAnnotations) {
      addRevision(parent);
    }
    boolean isExists = !isFirstEdge && !readsAnnotations && !parent.mustMatch() && drawBoolean(0.1);
    boolean isOptional =
        !isExists
            && ((parent.mustMatch() && !relation.isTotal())
                || ((!isFirstEdge || readsAnnotations) && drawBoolean(0.2)));
    Scope scope = isExists ? Scope.EXISTS : getInnerScope(parent, isOptional);
    Node neighbor = createNode(relation.target(), scope != Scope.EXISTS && drawProjection(0.6));
    // Annotations have the predicate of an assay's source too.
    if (drawBoolean(0.15) || Schema.ASSAY_PAPER.equals(relation.link())) {
      neighbor.branches().add(new JoinBranch.TypeCheck(relation.target().classIri));
    }
    JoinBranch edge = new JoinBranch.Edge(relation, neighbor);
    addBranch(
        parent,
        isExists ? new JoinBranch.ExistsFilter(edge, !relation.isTotal()) : edge,
        isOptional);
    nodes.add(
        new OpenNode(
            neighbor,
            scope,
            readsAnnotations || parent.isCurated(),
            (readsAnnotations || parent.mustMatch()) && !isOptional));
  }

  private boolean canReadAnnotations(OpenNode parent) {
    boolean isProjected = parent.node().variable().column() != JoinBranch.NOT_PROJECTED;
    boolean isConstant = parent.equals(nodes.getFirst()) && !isProjected;
    return parent.node().type().equals(EntityType.getType(Kind.PROTEIN))
        && curationVariables.revision().isEmpty()
        && !parent.isCurated()
        && (isConstant || (isProjected && !hasLimit));
  }

  private void addRevision(OpenNode protein) {
    Variable revision = createVariable("revision", true);
    curationVariables =
        new Shape.CurationVariables(
            protein.node().variable().name().substring(1), revision.name().substring(1));
    addBranch(protein, new JoinBranch.Value(EntityType.PROTEIN_REVISION, revision, null), false);
  }

  private void tryAddAttribute(OpenNode parent) {
    Attribute attribute = drawElement(parent.node().type().attributes);
    if (!parent.usedProperties().add(attribute)) {
      return;
    }
    boolean isOptional = !attribute.isTotal() || drawBoolean(0.08);
    List<ValueCondition.Operator> operators = ValueCondition.getOperators(attribute.domain());
    ValueCondition condition =
        operators.isEmpty() || (parent.mustMatch() && !isOptional) || drawBoolean(0.6)
            ? null
            : new ValueCondition(attribute, drawElement(operators), random.nextInt());
    Scope scope = getInnerScope(parent, isOptional);
    boolean isProjected =
        scope != Scope.EXISTS
            && (condition == null || condition.operator() != ValueCondition.Operator.SAME_TERM)
            && (aggregation == Aggregation.NONE || attribute.domain() != Domain.IRREGULAR_NUMBER)
            && drawProjection(condition == null ? 1 : 0.5);
    Variable variable = createVariable(Prefixes.getLocalName(attribute.predicate()), isProjected);
    if (isProjected
        && scope == Scope.REQUIRED
        && attribute.number() != null
        && attribute.domain() != Domain.DATE) {
      sortableColumns.add(variable.column());
    }
    addBranch(parent, new JoinBranch.Value(attribute, variable, condition), isOptional);
  }

  private static Scope getInnerScope(OpenNode parent, boolean isOptional) {
    return isOptional && parent.scope() == Scope.REQUIRED ? Scope.OPTIONAL : parent.scope();
  }

  private void addBranch(OpenNode parent, JoinBranch branch, boolean isOptional) {
    List<JoinBranch> branches = parent.node().branches();
    branches.add(
        random.nextInt(branches.size() + 1),
        isOptional ? new JoinBranch.OptionalGroup(branch) : branch);
  }

  private Node createNode(EntityType type, boolean isProjected) {
    return new Node(
        type, createVariable(Prefixes.getLocalName(type.classIri), isProjected), new ArrayList<>());
  }

  private Variable createVariable(String meaning, boolean isProjected) {
    String name = "?" + namer.createName(meaning);
    if (!isProjected) {
      return new Variable(name, JoinBranch.NOT_PROJECTED);
    }
    projectedVariables.add(name);
    return new Variable(name, projectedVariables.size() - 1);
  }

  /** A query that merges equal rows projects fewer variables, so that it has some. */
  private boolean drawProjection(double probability) {
    return drawBoolean(aggregation == Aggregation.NONE ? probability : probability / 2);
  }

  private boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
