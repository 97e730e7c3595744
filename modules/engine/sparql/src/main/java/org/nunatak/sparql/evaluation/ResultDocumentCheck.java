package org.nunatak.sparql.evaluation;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.jena.util.JenaXMLInput;

/**
 * Finds an error that an endpoint wrote into or after its result, once its status 200 was sent.
 * Jena's readers skip such content, and would return the rows before it as a complete result. Both
 * checks throw {@link IllegalArgumentException}.
 */
final class ResultDocumentCheck {
  private static final Set<String> ERROR_MEMBERS = Set.of("error", "exception");
  private static final Set<String> VALUE_ELEMENTS = Set.of("uri", "bnode", "literal", "boolean");
  private static final Set<String> CONTAINER_ELEMENTS =
      Set.of("sparql", "results", "result", "binding", "unbound");

  private ResultDocumentCheck() {}

  static void checkJson(InputStream content) {
    JsonReader reader = new JsonReader(new InputStreamReader(content, StandardCharsets.UTF_8));
    reader.setStrictness(Strictness.LENIENT);
    try {
      checkMembers(reader);
      if (reader.peek() != JsonToken.END_DOCUMENT) {
        throw new IllegalArgumentException("text follows the JSON document");
      }
    } catch (IOException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  private static void checkMembers(JsonReader reader) throws IOException {
    reader.beginObject();
    while (reader.hasNext()) {
      String name = reader.nextName();
      if (ERROR_MEMBERS.contains(name) && reader.peek() != JsonToken.NULL) {
        throw new IllegalArgumentException("the JSON document has the member " + reader.getPath());
      } else if (name.equals("results")) {
        checkMembers(reader);
      } else {
        reader.skipValue();
      }
    }
    reader.endObject();
  }

  /** Runs {@code eventListener} whenever the parser no longer needs the bytes that it has read. */
  static void checkXml(InputStream content, Runnable eventListener) {
    try {
      XMLStreamReader reader = JenaXMLInput.newXMLStreamReader(content);
      // The header may have extensions, and a value may be an XML literal.
      int uncheckedDepth = 0;
      while (reader.hasNext()) {
        switch (reader.next()) {
          case XMLStreamConstants.START_ELEMENT -> {
            String name = reader.getLocalName();
            if (uncheckedDepth > 0 || name.equals("head") || VALUE_ELEMENTS.contains(name)) {
              uncheckedDepth++;
            } else if (!CONTAINER_ELEMENTS.contains(name)) {
              throw new IllegalArgumentException("unexpected XML element <" + name + ">");
            }
          }
          case XMLStreamConstants.END_ELEMENT -> uncheckedDepth = Math.max(0, uncheckedDepth - 1);
          case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> {
            if (uncheckedDepth == 0 && !reader.isWhiteSpace()) {
              throw new IllegalArgumentException("the XML document has text outside its values");
            }
          }
          default -> {}
        }
        eventListener.run();
      }
    } catch (XMLStreamException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }
}
