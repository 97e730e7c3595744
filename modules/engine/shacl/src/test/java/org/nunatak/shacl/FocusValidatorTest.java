package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.shacl.Shapes;
import org.apache.jena.shacl.engine.ValidationContext;
import org.apache.jena.shacl.parser.Shape;
import org.apache.jena.shacl.validation.VLib;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

class FocusValidatorTest {
  private static final int SEED_COUNT = Integer.getInteger("seeds", 300);

  /** Also requires that no change outside the read set alters the results. */
  @Test
  void findsTheNewViolationsOfAFullValidation() {
    int newViolationCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      MemoryData data = new MemoryData();
      String shapes = generateTargetedShape(":S1", random) + generateTargetedShape(":S2", random);
      ShapeModel model = data.createModel(shapes);
      Shapes shapesGraph = JenaShapes.parseShapes(MemoryData.parseTriples(shapes));
      data.quads.addAll(generateQuads(data, 12, random));
      for (int step = 0; step < 15; step++) {
        String description = "seed=%d step=%d %s".formatted(seed, step, shapes);
        Set<FocusValidator.Focus> before = validateFully(shapesGraph, data);
        List<Key> adds = generateQuads(data, random.nextInt(4), random);
        List<Key> retractions =
            data.quads.stream()
                .filter(quad -> random.nextInt(12) == 0 && !adds.contains(quad))
                .toList();
        data.quads.addAll(adds);
        retractions.forEach(data.quads::remove);
        Set<FocusValidator.Focus> after = validateFully(shapesGraph, data);
        PatternSet readSet = new PatternSet(Integer.MAX_VALUE);

        Set<FocusValidator.Focus> found = validateChanges(model, data, adds, retractions, readSet);

        assertThat(found)
            .as(description)
            .containsAll(Sets.difference(after, before))
            .isSubsetOf(after);
        newViolationCount += Sets.difference(after, before).size();
        List<Key> unread =
            generateQuads(data, 10, random).stream()
                .filter(quad -> !readSet.coversPattern(quad.toArray(), 0))
                .toList();
        toggleQuads(data, unread);
        assertThat(validateChanges(model, data, adds, retractions, readSet))
            .as(description)
            .isEqualTo(found);
        toggleQuads(data, unread);
      }
    }
    assertThat(newViolationCount).isGreaterThan(SEED_COUNT);
  }

  /** Changes hit data graphs, reference graphs, one that is both, and one that is neither. */
  @Test
  void findsTheNewViolationsAcrossGraphs() {
    int referenceViolationCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      MemoryData data = new MemoryData();
      String shapes = generateTargetedShape(":S1", random) + generateTargetedShape(":S2", random);
      List<String> iris = List.of("urn:data:own", "urn:data:both", "urn:reference", "urn:other");
      List<Long> graphIds =
          Stream.concat(
                  Stream.of(0L),
                  iris.stream().map(iri -> data.internNode(NodeFactory.createURI(iri))))
              .toList();
      List<Long> dataGraphIds = graphIds.subList(0, 3);
      List<Long> referenceIds = graphIds.subList(2, 4);
      ShapeModel model =
          data.createModel(
              shapes,
              shapes.contains("targetNode")
                  ? new GraphScope(false, true, iris.subList(0, 2), List.of())
                  : new GraphScope(false, true, List.of(), List.of("urn:data:")),
              new GraphScope(false, false, iris.subList(1, 3), List.of()));
      Shapes shapesGraph = JenaShapes.parseShapes(MemoryData.parseTriples(shapes));
      IntFunction<List<Key>> generator =
          count ->
              generateQuads(data, count, random).stream()
                  .map(quad ->
                      ReferenceGraphs.replaceGraph(
                          quad, graphIds.get(random.nextInt(graphIds.size()))))
                  .toList();
      data.quads.addAll(generator.apply(35));

      for (int step = 0; step < 10; step++) {
        String description = "seed=%d step=%d %s".formatted(seed, step, shapes);
        Set<FocusValidator.Focus> before =
            validateUnions(shapesGraph, data, dataGraphIds, referenceIds);
        boolean changesOnlyReferences = random.nextBoolean();
        Predicate<Key> isChanged =
            quad -> !changesOnlyReferences || referenceIds.contains(quad.fourth());
        List<Key> adds = generator.apply(random.nextInt(10)).stream().filter(isChanged).toList();
        List<Key> retractions =
            data.quads.stream()
                .filter(
                    quad -> random.nextInt(8) == 0 && isChanged.test(quad) && !adds.contains(quad))
                .toList();
        Set<Key> baseQuads = new LinkedHashSet<>(data.quads);
        data.quads.addAll(adds);
        retractions.forEach(data.quads::remove);
        Set<FocusValidator.Focus> after =
            validateUnions(shapesGraph, data, dataGraphIds, referenceIds);
        // A page of a load has no samples.
        SampleSource samples = step % 2 == 0 ? null : data.createSamples(baseQuads, adds, 1);
        Function<PatternSet, Set<FocusValidator.Focus>> validation =
            readSet -> {
              Set<FocusValidator.Focus> found = new HashSet<>();
              Deadline deadline = Deadline.createUnlimited();
              try (MemoryAccount _ = deadline.getMemory();
                  FocusValidator validator = new FocusValidator(model, samples, deadline)) {
                for (Key quad : Iterables.concat(adds, retractions)) {
                  if (dataGraphIds.contains(quad.fourth())) {
                    validator.addChange(quad, !adds.contains(quad));
                  }
                  if (referenceIds.contains(quad.fourth())) {
                    validator.addReferenceChange(quad, !adds.contains(quad));
                  }
                }
                validator.validateNodes(
                    data,
                    Map.of(),
                    readSet,
                    (focus, _) -> {
                      found.add(focus);
                      return true;
                    });
              }
              return found;
            };

        PatternSet readSet = new PatternSet(Integer.MAX_VALUE);
        Set<FocusValidator.Focus> found = validation.apply(readSet);

        assertThat(found)
            .as(description)
            .containsAll(Sets.difference(after, before))
            .isSubsetOf(after);
        referenceViolationCount +=
            (int)
                Sets.difference(after, before).stream()
                    .filter(focus ->
                        Stream.concat(adds.stream(), retractions.stream())
                            .noneMatch(quad -> quad.fourth() == focus.graphId()))
                    .count();
        List<Key> unread =
            generator.apply(15).stream()
                .filter(quad -> !readSet.coversPattern(quad.toArray(), 0))
                .toList();
        toggleQuads(data, unread);
        assertThat(validation.apply(new PatternSet(1))).as(description).isEqualTo(found);
        toggleQuads(data, unread);
      }
    }
    assertThat(referenceViolationCount).isGreaterThan(SEED_COUNT / 3);
  }

  /** Finds the targets in each data graph, with the superclasses of its union. */
  private static Set<FocusValidator.Focus> validateUnions(
      Shapes shapes, MemoryData data, List<Long> dataGraphIds, List<Long> referenceIds) {
    long subclassId = data.internNode(RDFS.Nodes.subClassOf);
    Set<FocusValidator.Focus> invalid = new HashSet<>();
    for (long graphId : dataGraphIds) {
      Graph union =
          data.copyGraph(quad -> quad.fourth() == graphId || referenceIds.contains(quad.fourth()));
      Graph targets =
          data.copyGraph(quad ->
              quad.fourth() == graphId
                  || (referenceIds.contains(quad.fourth()) && quad.second() == subclassId));
      invalid.addAll(validateFully(shapes, data, targets, union, graphId));
    }
    return invalid;
  }

  /**
   * With samples of one statement, most nodes count as large. The result must also hold after a
   * concurrent write outside the read set.
   */
  @Test
  void findsTheNewViolationsFromSamples() {
    int skippedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      MemoryData data = new MemoryData();
      String shapes =
          generateCollectionShape(":S1", random) + generateCollectionShape(":S2", random);
      ShapeModel model = data.createModel(shapes);
      Shapes shapesGraph = JenaShapes.parseShapes(MemoryData.parseTriples(shapes));
      data.quads.addAll(generateQuads(data, 40, random));
      for (int step = 0; step < 15; step++) {
        String description = "seed=%d step=%d %s".formatted(seed, step, shapes);
        List<Key> adds = generateQuads(data, random.nextInt(4), random);
        List<Key> retractions =
            data.quads.stream()
                .filter(quad -> random.nextInt(25) == 0 && !adds.contains(quad))
                .toList();
        Set<Key> baseQuads = new LinkedHashSet<>(data.quads);
        data.quads.addAll(adds);
        retractions.forEach(data.quads::remove);
        Set<Key> changedQuads = new LinkedHashSet<>(data.quads);

        PatternSet readSet = new PatternSet(Integer.MAX_VALUE);
        Set<FocusValidator.Focus> found =
            validateChanges(
                model, data, data.createSamples(baseQuads, adds, 1), adds, retractions, readSet);

        assertThat(found).as(description).isSubsetOf(validateFully(shapesGraph, data));
        skippedCount +=
            validateChanges(model, data, adds, retractions, new PatternSet(1)).size()
                - found.size();
        List<Key> unread =
            Stream.concat(
                    generateQuads(data, 5, random).stream(),
                    baseQuads.stream().filter(_ -> random.nextInt(4) == 0))
                .filter(quad -> !readSet.coversPattern(quad.toArray(), 0))
                .toList();
        for (List<Key> concurrentChanges : List.of(List.<Key>of(), unread)) {
          data.replaceQuads(baseQuads);
          toggleQuads(data, concurrentChanges);
          Set<FocusValidator.Focus> before = validateFully(shapesGraph, data);
          data.quads.addAll(adds);
          retractions.forEach(data.quads::remove);
          assertThat(found)
              .as(description)
              .containsAll(Sets.difference(validateFully(shapesGraph, data), before));
        }
        data.replaceQuads(changedQuads);
      }
    }
    assertThat(skippedCount)
        .as("earlier violations in unaffected values")
        .isGreaterThan(SEED_COUNT / 10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :set :member :new . :new a :Item .         |                              | 0
          :set a :Set; :member :new . :new a :Item . |                              | 0
          :set :member :new .                        |                              | 1
          :set :other :new .                         |                              | 1
                                                     | :set :member :item0 .        | 0
                                                     | :item7 a :Item .             | 1
                                                     | :Item rdfs:subClassOf :Top . | 0
          :Set rdfs:subClassOf :Top .                |                              | 0
          """)
  void readsFewOfAThousandValues(
      @Nullable String added, @Nullable String retracted, int violationCount) {
    MemoryData data = new MemoryData();
    ShapeModel model =
        data.createModel(
            ":S sh:targetClass :Set; sh:targetSubjectsOf :member; sh:closed true; sh:ignoredProperties (rdf:type); sh:property [ sh:path :member; sh:class :Item; sh:minCount 1 ] .");
    data.quads.addAll(data.parseQuads(":set a :Set . :Item rdfs:subClassOf :Top ."));
    for (int index = 0; index < 1000; index++) {
      data.quads.addAll(
          data.parseQuads(":set :member :item%1$d . :item%1$d a :Item .".formatted(index)));
    }
    Set<Key> baseQuads = new LinkedHashSet<>(data.quads);
    List<Key> adds = data.parseQuads(Strings.nullToEmpty(added));
    List<Key> retractions = data.parseQuads(Strings.nullToEmpty(retracted));
    data.quads.addAll(adds);
    retractions.forEach(data.quads::remove);
    PatternSet readSet = new PatternSet(Integer.MAX_VALUE);

    assertThat(
            validateChanges(
                model, data, data.createSamples(baseQuads, adds, 8), adds, retractions, readSet))
        .hasSize(violationCount);

    assertThat(data.readQuadCount).isLessThan(50);
    assertThat(
            readSet.coversPattern(
                data.parseQuads(":set :member :concurrent .").getFirst().toArray(), 0))
        .isFalse();
  }

  /** After the write, neither link leads from the value's class to the class of the shape. */
  @Test
  void findsAValueBelowTwoRetractedSubclassLinks() {
    MemoryData data = new MemoryData();
    ShapeModel model =
        data.createModel(
            ":S sh:targetClass :Set; sh:property [ sh:path :member; sh:class :Top ] .");
    List<Key> links =
        data.parseQuads(":Low rdfs:subClassOf :Middle . :Middle rdfs:subClassOf :Top .");
    data.quads.addAll(data.parseQuads(":set a :Set; :member :item . :item a :Low ."));
    Set<Key> baseQuads = new LinkedHashSet<>(data.quads);
    baseQuads.addAll(links);
    SampleSource samples = data.createSamples(baseQuads, List.of(), 8);

    assertThat(validateChanges(model, data, samples, List.of(), links, new PatternSet(1)))
        .hasSize(1);
  }

  @Test
  void readsOnlyTheChangedEntityInOneRound() {
    MemoryData data = new MemoryData();
    ShapeModel model =
        data.createModel(
            ":S sh:targetClass :Study; sh:property [ sh:path :sponsor; sh:class :Agent ], [ sh:path :title; sh:minCount 1 ] .");
    data.quads.addAll(
        data.parseQuads(
            ":Trial rdfs:subClassOf :Study . :Company rdfs:subClassOf :Organization . :Organization rdfs:subClassOf :Agent . :old a :Trial; :sponsor :acme ."));
    for (String subject : List.of(":first", ":second")) {
      List<Key> adds =
          data.parseQuads(subject + " a :Trial; :title 'x'; :sponsor :acme . :acme a :Company .");
      data.quads.addAll(adds);
      data.roundCount = 0;
      assertThat(validateChanges(model, data, adds, List.of(), new PatternSet(100))).isEmpty();
    }
    assertThat(data.roundCount).isOne();
  }

  @Test
  void matchesPatternsAsSparqlDoes() {
    MemoryData data = new MemoryData();
    ShapeModel model =
        data.createModel(
            ":S sh:targetObjectsOf :sequence; sh:or ( [ sh:pattern '^(A|C|GT)+$' ] ) .");
    List<Key> valid = data.parseQuads(":a :sequence '" + "ACGT".repeat(5000) + "' .");
    List<Key> invalid = data.parseQuads(":a :sequence 'ACGT\\n' .");
    assertThat(validateChanges(model, data, valid, List.of(), new PatternSet(1))).isEmpty();
    assertThat(validateChanges(model, data, invalid, List.of(), new PatternSet(1))).hasSize(1);
  }

  private static void toggleQuads(MemoryData data, List<Key> quads) {
    for (Key quad : quads) {
      if (!data.quads.add(quad)) {
        data.quads.remove(quad);
      }
    }
  }

  private static Set<FocusValidator.Focus> validateChanges(
      ShapeModel model,
      MemoryData data,
      List<Key> adds,
      List<Key> retractions,
      PatternSet readSet) {
    return validateChanges(model, data, null, adds, retractions, readSet);
  }

  private static Set<FocusValidator.Focus> validateChanges(
      ShapeModel model,
      MemoryData data,
      @Nullable SampleSource samples,
      List<Key> adds,
      List<Key> retractions,
      PatternSet readSet) {
    Map<Long, Node> terms = new HashMap<>();
    Deadline deadline = Deadline.createUnlimited();
    adds.forEach(
        quad -> data.readTerms(Arrays.copyOf(quad.toArray(), 3), deadline.getMemory(), terms::put));
    List<FocusValidator.Focus> found = new ArrayList<>();
    try (MemoryAccount _ = deadline.getMemory();
        FocusValidator validator = new FocusValidator(model, samples, deadline)) {
      adds.forEach(quad -> validator.addChange(quad, false));
      retractions.forEach(quad -> validator.addChange(quad, true));
      validator.validateNodes(data, terms, readSet, (focus, _) -> found.add(focus));
    }
    return Set.copyOf(found);
  }

  private static Set<FocusValidator.Focus> validateFully(Shapes shapes, MemoryData data) {
    Graph graph = data.copyGraph();
    return validateFully(shapes, data, graph, graph, 0);
  }

  private static Set<FocusValidator.Focus> validateFully(
      Shapes shapes, MemoryData data, Graph targets, Graph graph, long graphId) {
    Set<FocusValidator.Focus> invalid = new HashSet<>();
    for (Shape shape : shapes.getTargetShapes()) {
      for (Node node : VLib.focusNodes(targets, shape)) {
        ValidationContext context = ValidationContext.create(shapes, graph);
        VLib.validateShape(context, graph, shape, node);
        if (context.hasViolation()) {
          invalid.add(
              new FocusValidator.Focus(shape.getShapeNode(), data.internNode(node), graphId));
        }
      }
    }
    return invalid;
  }

  private static List<Key> generateQuads(MemoryData data, int count, Random random) {
    return data.parseQuads(
        Stream.generate(() ->
                expandTemplate(
                    random,
                    0,
                    "NODE PREDICATE NODE . ",
                    "NODE PREDICATE NODE . ",
                    "NODE PREDICATE VALUE . ",
                    "NODE a CLASS . ",
                    "NODE a CLASS . ",
                    "CLASS rdfs:subClassOf CLASS . "))
            .limit(count)
            .collect(Collectors.joining()));
  }

  private static String generateTargetedShape(String name, Random random) {
    return name
        + " "
        + expandTemplate(
            random,
            0,
            "sh:targetClass CLASS",
            "sh:targetClass CLASS",
            "sh:targetNode NODE",
            "sh:targetSubjectsOf PREDICATE",
            "sh:targetObjectsOf PREDICATE")
        + " ; "
        + generateConstraint(random, 1 + random.nextInt(3))
        + " .\n";
  }

  /** Most values satisfy these shapes, so that a change finds valid focus nodes with several. */
  private static String generateCollectionShape(String name, Random random) {
    return generateTargetedShape(name, random).replaceFirst("(?s) ; .*", " ; ")
        + expandTemplate(
            random,
            2,
            "sh:property [ sh:path PREDICATE ; RULE ]",
            "sh:property [ sh:path PREDICATE ; sh:minCount 1 ; sh:or ( [ sh:class CLASS ] [ sh:class CLASS ] ) ]",
            "sh:property [ sh:path [ sh:inversePath PREDICATE ] ; sh:not [ sh:class CLASS ] ]",
            "sh:property [ sh:path PREDICATE ; sh:minCount 1 ], [ sh:path PREDICATE ; sh:nodeKind sh:IRI ]",
            "sh:path PREDICATE ; sh:class CLASS",
            "sh:closed true ; sh:ignoredProperties ( rdf:type PREDICATE PREDICATE PREDICATE )",
            "RULE")
        + " .\n";
  }

  private static String generateConstraint(Random random, int depth) {
    return depth <= 0
        ? expandTemplate(
            random,
            2,
            "sh:class CLASS",
            "sh:class CLASS",
            "sh:nodeKind sh:IRI",
            "sh:hasValue NODE",
            "sh:disjoint PREDICATE",
            "sh:closed true ; sh:ignoredProperties ( rdf:type PREDICATE )",
            "sh:node [ sh:closed true ; sh:ignoredProperties ( rdf:type PREDICATE ) ]",
            "sh:property [ sh:path PATH ; sh:minCount 1 ]",
            "sh:property [ sh:path PATH ; sh:maxCount 1 ]",
            "sh:property [ sh:path PATH ; sh:equals PREDICATE ]",
            "sh:property [ sh:path PATH ; sh:lessThan PREDICATE ]")
        : expandTemplate(
            random,
            depth,
            "sh:node [ RULE ]",
            "sh:not [ RULE ]",
            "sh:not [ sh:path PATH ; RULE ]",
            "sh:or ( [ RULE ] [ RULE ] )",
            "sh:and ( [ RULE ] [ RULE ] )",
            "sh:xone ( [ RULE ] [ RULE ] )",
            "sh:property [ sh:path PATH ; RULE ]",
            "sh:property [ sh:path PATH ; RULE ]",
            "sh:property [ sh:path PATH ; RULE ]",
            "sh:property [ sh:path PATH ; sh:qualifiedValueShape [ RULE ] ; sh:qualifiedMaxCount 0 ]",
            "sh:property [ sh:path PATH ; sh:qualifiedValueShape [ RULE ] ; sh:qualifiedMinCount 1 ; sh:qualifiedValueShapesDisjoint true ], [ sh:path PATH ; sh:qualifiedValueShape [ RULE ] ; sh:qualifiedMaxCount 9 ]");
  }

  private static String generatePath(Random random, int depth) {
    return depth < 0 || random.nextBoolean()
        ? expandTemplate(random, 0, "PREDICATE")
        : expandTemplate(
            random,
            depth,
            "( PATH PATH )",
            "[ sh:inversePath PATH ]",
            "[ sh:inversePath PATH ]",
            "[ sh:alternativePath ( PATH PATH ) ]",
            "[ sh:zeroOrMorePath PATH ]",
            "[ sh:oneOrMorePath PATH ]",
            "[ sh:zeroOrOnePath PATH ]");
  }

  /** Chooses one of {@code templates}, and replaces its words in capitals. */
  private static String expandTemplate(Random random, int depth, String... templates) {
    return Splitter.on(' ')
        .splitToStream(templates[random.nextInt(templates.length)])
        .map(word ->
            switch (word) {
              case "NODE" -> ":n" + random.nextInt(5);
              case "CLASS" -> ":C" + random.nextInt(4);
              case "PREDICATE" -> ":p" + random.nextInt(3);
              case "VALUE" -> Integer.toString(random.nextInt(3));
              case "PATH" -> generatePath(random, depth - 1);
              case "RULE" -> generateConstraint(random, depth - 1);
              default -> word;
            })
        .collect(Collectors.joining(" "));
  }
}
