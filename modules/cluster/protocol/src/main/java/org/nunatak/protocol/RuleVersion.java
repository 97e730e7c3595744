package org.nunatak.protocol;

import java.util.List;

/** The roles and the bound shapes that hold from the log record at {@code position} on. */
public record RuleVersion(
    long position, AccessRules accessRules, List<ShapeRules.Binding> shapeBindings) {
  public boolean hasSameRules(RuleVersion other) {
    return accessRules.equals(other.accessRules) && shapeBindings.equals(other.shapeBindings);
  }
}
