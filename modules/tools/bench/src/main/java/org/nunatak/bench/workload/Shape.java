package org.nunatak.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.bench.graph.LifeScienceGraph;

/** A family of queries that differ in their constants, with the computation of their answers. */
public abstract sealed class Shape permits TemplateShape, JoinShape {
  /**
   * The projected variables that identify the curated data of an answer. A shape that reads no such
   * data projects neither, and one whose only curated protein is its key projects only the
   * revision.
   */
  public record CurationVariables(String protein, String revision) {
    static final CurationVariables DEFAULT = new CurationVariables("protein", "revision");
  }

  /** Returns the fixed shapes with 3 to 12 patterns and up to 1,000 result rows. */
  public static List<Shape> createInteractiveShapes() {
    return Stream.of(
            CurationShapes.createShapes(),
            BiologyShapes.createShapes(),
            ChemistryShapes.createShapes(),
            LiteratureShapes.createShapes())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns {@code count} random join trees. The shape at each index is the same in every run. */
  public static List<Shape> createRandomShapes(int count) {
    checkArgument(count >= 0, "the number of random shapes %s must not be negative", count);
    return IntStream.range(0, count).<Shape>mapToObj(JoinShapeGenerator::generateShape).toList();
  }

  /** Returns the shapes that join and aggregate whole predicates. */
  public static List<Shape> createAnalyticShapes() {
    return AnalyticShapes.createShapes();
  }

  /** Returns further analytic shapes, which have no parameters. Their names begin with "large". */
  public static List<Shape> createLargeJoinShapes() {
    return LargeJoinShapes.createShapes();
  }

  /** Returns the name under which latencies are reported, which similar shapes may share. */
  public abstract String getName();

  /** Returns whether the order of the rows is fully determined, and so part of the answer. */
  public abstract boolean isOrdered();

  public abstract CurationVariables getCurationVariables();

  /** Restricts an analytic shape to at most {@code count} different queries. */
  public Shape limitVariants(long count) {
    return this;
  }

  /** Draws new arguments. */
  public abstract Query createQuery(
      LifeScienceGraph graph, EntitySampler sampler, RandomGenerator random);

  /** Adds the expected rows to {@code model}. */
  abstract void evaluate(ShapeContext model);
}
