package org.nunatak.bench.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Vocabulary;
import org.nunatak.bench.workload.AnswerRows;

/** The variables and rows of a SPARQL JSON result whose head precedes its bindings. */
public record SelectResult(List<String> variables, AnswerRows rows) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final ImmutableSet<String> NUMERIC_DATATYPES =
      Stream.of("integer", "int", "long", "decimal", "double", "float")
          .map(name -> Vocabulary.XSD + name)
          .collect(ImmutableSet.toImmutableSet());

  /** Runs a query, and throws if it fails. */
  public static SelectResult fetch(HttpConnection connection, String query) throws IOException {
    HttpResponse response = connection.sendQuery(query, "");
    if (!response.isSuccessful()) {
      throw new IOException(response.describe());
    }
    return parse(response.body());
  }

  /** Parses a whole document, and throws if it is malformed or truncated. */
  public static SelectResult parse(byte[] body) throws IOException {
    SelectResult result = new SelectResult(new ArrayList<>(), new AnswerRows());
    boolean hasBindings = false;
    try (JsonParser parser = JSON.createParser(body)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_ARRAY && "vars".equals(parser.currentName())) {
          while (parser.nextToken() == JsonToken.VALUE_STRING) {
            result.variables.add(parser.getText().intern());
          }
        } else if (token == JsonToken.START_ARRAY && "bindings".equals(parser.currentName())) {
          hasBindings = true;
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            result.parseRow(parser);
          }
        }
      }
    }
    if (!hasBindings) {
      throw new IOException("the response has no results.bindings");
    }
    return result;
  }

  private void parseRow(JsonParser parser) throws IOException {
    @Nullable Object[] cells = new Object[variables.size()];
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      int column = variables.indexOf(name);
      if (column < 0) {
        throw new IOException("variable " + name + " is not among head.vars " + variables);
      }
      parser.nextToken();
      cells[column] = parseCell(parser);
    }
    rows.addRow(cells);
  }

  private static Object parseCell(JsonParser parser) throws IOException {
    String value = "";
    String language = "";
    boolean isNumeric = false;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "value" -> value = parser.getText();
        case "xml:lang" -> language = parser.getText();
        case "datatype" -> isNumeric = NUMERIC_DATATYPES.contains(parser.getText());
        default -> parser.skipChildren();
      }
    }
    if (isNumeric) {
      try {
        return Double.valueOf(value);
      } catch (NumberFormatException e) {
        throw new IOException("invalid numeric literal '" + value + "'", e);
      }
    }
    return language.isEmpty() ? value : value + "@" + language;
  }
}
