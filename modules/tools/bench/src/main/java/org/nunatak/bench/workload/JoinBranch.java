package org.nunatak.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A subtree of a random join tree, which starts at one entity. It writes itself as SPARQL, and
 * computes its solutions from the generator. A solution is an array with a cell for each projected
 * variable, of which a branch sets only its own.
 */
sealed interface JoinBranch {
  int MAX_COLUMN_COUNT = 16;
  int NOT_PROJECTED = -1;

  /** Adds the patterns of this branch, in which {@code subject} stands for the entity. */
  void write(String subject, GroupWriter group);

  List<@Nullable Object[]> match(ShapeContext model, long entity);

  /** A variable, with its question mark, and its index in the projection. */
  record Variable(String name, int column) {
    @Nullable Object[] createSolution(Supplier<Object> cell) {
      @Nullable Object[] solution = new Object[MAX_COLUMN_COUNT];
      if (column != NOT_PROJECTED) {
        solution[column] = cell.get();
      }
      return solution;
    }
  }

  /** An entity and the join of its branches. */
  record Node(EntityType type, Variable variable, List<JoinBranch> branches) implements JoinBranch {
    @Override
    public void write(String subject, GroupWriter group) {
      branches.forEach(branch -> branch.write(subject, group));
    }

    /** Evaluates every branch, so that the charged work does not depend on their order. */
    @Override
    public List<@Nullable Object[]> match(ShapeContext model, long entity) {
      List<@Nullable Object[]> solutions =
          Collections.singletonList(
              variable.createSolution(() -> type.iriFunction.apply(model, entity)));
      for (JoinBranch branch : branches) {
        solutions = joinSolutions(model, solutions, branch.match(model, entity));
      }
      return solutions;
    }

    private static List<@Nullable Object[]> joinSolutions(
        ShapeContext model, List<@Nullable Object[]> left, List<@Nullable Object[]> right) {
      if (left.size() > 1 && right.size() > 1) {
        model.chargeWork((long) left.size() * right.size());
      }
      List<@Nullable Object[]> joined = new ArrayList<>(left.size() * right.size());
      for (@Nullable Object[] leftSolution : left) {
        for (@Nullable Object[] rightSolution : right) {
          @Nullable Object[] solution = leftSolution.clone();
          for (int column = 0; column < solution.length; column++) {
            if (rightSolution[column] != null) {
              solution[column] = rightSolution[column];
            }
          }
          joined.add(solution);
        }
      }
      return joined;
    }
  }

  /** The neighbors through a relation. */
  record Edge(EntityType.Relation relation, Node neighbor) implements JoinBranch {
    @Override
    public void write(String subject, GroupWriter group) {
      String name = neighbor.variable().name();
      if (relation.isInverse()) {
        group.addPattern(name, relation.predicate(), subject);
      } else {
        group.addPattern(subject, relation.predicate(), name);
      }
      neighbor.write(name, group);
    }

    @Override
    public List<@Nullable Object[]> match(ShapeContext model, long entity) {
      long[] neighbors = relation.neighbors().apply(model, entity);
      // The context charges inverse edges before it enumerates them.
      model.chargeWork(relation.isInverse() ? 0 : neighbors.length);
      List<@Nullable Object[]> solutions = new ArrayList<>();
      for (long next : neighbors) {
        solutions.addAll(neighbor.match(model, next));
      }
      return solutions;
    }
  }

  /** The values of an attribute that satisfy {@code condition}. */
  record Value(
      EntityType.Attribute attribute, Variable variable, @Nullable ValueCondition condition)
      implements JoinBranch {
    @Override
    public void write(String subject, GroupWriter group) {
      String object = variable.name();
      if (condition != null) {
        String placeholder = group.addArgument(model -> condition.format(variable.name(), model));
        if (condition.operator() == ValueCondition.Operator.SAME_TERM) {
          object = placeholder;
        } else {
          group.addFilter(placeholder);
        }
      }
      group.addPattern(subject, attribute.predicate(), object);
    }

    @Override
    public List<@Nullable Object[]> match(ShapeContext model, long entity) {
      List<@Nullable Object[]> solutions = new ArrayList<>(1);
      for (Object cell : attribute.cells().apply(model, entity)) {
        if (condition == null || condition.accepts(cell, model)) {
          solutions.add(variable.createSolution(() -> cell));
        }
      }
      return solutions;
    }
  }

  /** The class that the entity is known to have. */
  record TypeCheck(String classIri) implements JoinBranch {
    @Override
    public void write(String subject, GroupWriter group) {
      group.addType(subject, classIri);
    }

    @Override
    public List<@Nullable Object[]> match(ShapeContext model, long entity) {
      return createIdentity();
    }
  }

  /** {@code OPTIONAL}. */
  record OptionalGroup(JoinBranch body) implements JoinBranch {
    @Override
    public void write(String subject, GroupWriter group) {
      group.addGroup("OPTIONAL", inner -> body.write(subject, inner));
    }

    @Override
    public List<@Nullable Object[]> match(ShapeContext model, long entity) {
      List<@Nullable Object[]> solutions = body.match(model, entity);
      return solutions.isEmpty() ? createIdentity() : solutions;
    }
  }

  /** {@code FILTER EXISTS} or {@code FILTER NOT EXISTS}. */
  record ExistsFilter(JoinBranch body, boolean isNegated) implements JoinBranch {
    @Override
    public void write(String subject, GroupWriter group) {
      group.addGroup(
          isNegated ? "FILTER NOT EXISTS" : "FILTER EXISTS", inner -> body.write(subject, inner));
    }

    @Override
    public List<@Nullable Object[]> match(ShapeContext model, long entity) {
      return body.match(model, entity).isEmpty() == isNegated ? createIdentity() : List.of();
    }
  }

  /** Returns the one solution that binds no variable. */
  private static List<@Nullable Object[]> createIdentity() {
    return Collections.singletonList(new Object[MAX_COLUMN_COUNT]);
  }
}
