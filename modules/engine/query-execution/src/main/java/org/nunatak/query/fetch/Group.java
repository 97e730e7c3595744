package org.nunatak.query.fetch;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A part of a query whose triple patterns must all match together. */
final class Group {
  enum Kind {
    /** The whole query, or a subquery with a small LIMIT, whose rows lookups do not follow. */
    ROOT,

    /** The right side of an OPTIONAL, or a test such as EXISTS. */
    OPTIONAL,

    UNION_BRANCH
  }

  private final Kind kind;
  private final @Nullable Group parent;

  /** Shared by the branches of one union. */
  private final @Nullable Object union;

  private Group(Kind kind, @Nullable Group parent, @Nullable Object union) {
    this.kind = kind;
    this.parent = parent;
    this.union = union;
  }

  static Group createRoot() {
    return new Group(Kind.ROOT, null, null);
  }

  Group createOptional() {
    return new Group(Kind.OPTIONAL, this, null);
  }

  List<Group> createBranches(int count) {
    Object identity = new Object();
    return Stream.generate(() -> new Group(Kind.UNION_BRANCH, this, identity))
        .limit(count)
        .toList();
  }

  Group getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  /** Returns the innermost enclosing group that is optional or a root. */
  Group getOptionalRoot() {
    return kind == Kind.UNION_BRANCH ? requireNonNull(parent).getOptionalRoot() : this;
  }

  boolean isOptional() {
    return getOptionalRoot().kind == Kind.OPTIONAL;
  }

  boolean isInUnion() {
    return kind == Kind.UNION_BRANCH || (parent != null && parent.isInUnion());
  }

  /** Returns whether {@code other} is this group or is nested in it. */
  boolean encloses(Group other) {
    return equals(other) || (other.parent != null && encloses(other.parent));
  }

  /** Returns whether this group is in no union, or only in unions that {@code other} is in too. */
  boolean sharesUnionsWith(Group other) {
    return parent == null
        || ((union == null || other.findBranch(union) != null) && parent.sharesUnionsWith(other));
  }

  /** Returns whether one solution can come from both groups. */
  boolean isCompatible(Group other) {
    if (parent == null) {
      return equals(other.getRoot());
    }
    Group otherBranch = union == null ? null : other.findBranch(union);
    return (otherBranch == null || equals(otherBranch)) && parent.isCompatible(other);
  }

  private @Nullable Group findBranch(Object otherUnion) {
    return otherUnion.equals(union) ? this : parent == null ? null : parent.findBranch(otherUnion);
  }
}
