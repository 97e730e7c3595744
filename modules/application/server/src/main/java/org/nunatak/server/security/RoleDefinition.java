package org.nunatak.server.security;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.AccessRules.GraphRole;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.GraphScope;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.Json;

/**
 * The JSON of one role. An entry of {@code read} or {@code write} is a graph's IRI, a prefix that
 * ends with {@code *}, {@code default}, or {@code *} for all graphs.
 */
public record RoleDefinition(
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<String> users,
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<String> groups,
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<String> read,
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<String> write,
    boolean admin,
    boolean storageOrder) {
  /** The JSON of {@code GET /roles}. */
  public record Listing(Map<String, RoleDefinition> roles) {}

  private static final String WILDCARD = "*";
  private static final String DEFAULT_GRAPH = "default";
  private static final ObjectReader STRICT_READER =
      Json.MAPPER
          .readerFor(RoleDefinition.class)
          .with(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  public static RoleDefinition parseJson(String text) {
    String expectation =
        "expected a JSON object with the lists users, groups, read and write, and the booleans admin and storageOrder";
    try {
      RoleDefinition definition = STRICT_READER.readValue(text);
      if (definition == null) {
        throw new HttpException(400, expectation);
      }
      return definition;
    } catch (JsonProcessingException failure) {
      throw new HttpException(400, expectation + ": " + failure.getOriginalMessage());
    }
  }

  public static RoleDefinition describeRole(GraphRole role) {
    GraphPermissions permissions = role.permissions();
    return new RoleDefinition(
        role.users(),
        role.groups(),
        formatScope(permissions.readable()),
        formatScope(permissions.writable()),
        permissions.isAdministrator(),
        permissions.readable().allowsStorageOrder());
  }

  public static List<String> formatScope(GraphScope scope) {
    if (scope.includesAll()) {
      return List.of(WILDCARD);
    }
    List<String> entries = new ArrayList<>();
    if (scope.includesDefaultGraph()) {
      entries.add(DEFAULT_GRAPH);
    }
    entries.addAll(scope.iris());
    scope.prefixes().forEach(prefix -> entries.add(prefix + WILDCARD));
    return List.copyOf(entries);
  }

  public GraphRole createRole(String name) {
    GraphScope readable =
        parseScope("read", read)
            .addScope(new GraphScope(false, false, List.of(), List.of(), storageOrder));
    return new GraphRole(
        name, users, groups, new GraphPermissions(readable, parseScope("write", write), admin));
  }

  public static GraphScope parseScope(String propertyName, List<String> entries) {
    List<String> iris = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    for (String entry : entries) {
      if (entry.equals(WILDCARD) || entry.equals(DEFAULT_GRAPH)) {
        continue;
      }
      boolean isPrefix = entry.endsWith(WILDCARD);
      String text = isPrefix ? entry.substring(0, entry.length() - 1) : entry;
      if (!text.matches("[A-Za-z][A-Za-z0-9+.-]*:[^\\x00-\\x20<>\"*]*")) {
        throw new HttpException(
            400,
            "%s has '%s', expected an absolute IRI, the start of one followed by *, default, or *"
                .formatted(propertyName, entry));
      }
      (isPrefix ? prefixes : iris).add(text);
    }
    return new GraphScope(
        entries.contains(WILDCARD), entries.contains(DEFAULT_GRAPH), iris, prefixes);
  }
}
