package org.nunatak.sparql.syntax;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.util.NodeUtils;
import org.nunatak.runtime.StoreException;

/**
 * The arguments of {@code (subject score literal graph property) text:query (property... "search"
 * limit "lang:tag")}.
 *
 * @param outputs the subject and up to four variables
 * @param properties empty for all properties
 * @param limit not positive if there is none
 * @param language empty for all languages
 */
record TextQueryCall(
    List<Node> outputs, List<Node> properties, String search, long limit, String language) {
  static final String IRI = "http://jena.apache.org/text#query";
  static final int SCORE_INDEX = 1;
  static final int LITERAL_INDEX = 2;
  static final int GRAPH_INDEX = 3;
  static final int PROPERTY_INDEX = 4;

  private static final String LANGUAGE_OPTION = "lang:";
  private static final Pattern LANGUAGE_RANGE =
      Pattern.compile("\\*|[a-zA-Z]++(?:-[a-zA-Z0-9]++)*+|");

  static TextQueryCall parseCall(List<Node> outputs, List<Node> arguments) {
    if (outputs.isEmpty()
        || outputs.size() > PROPERTY_INDEX + 1
        || !outputs.stream().skip(1).allMatch(Node::isVariable)
        || outputs.stream().distinct().count() < outputs.size()) {
      throw createError(
          "the subject of text:query must be a term, or a prefix of the list"
              + " (subject ?score ?literal ?graph ?property) with distinct variables");
    }
    List<Node> properties = arguments.stream().takeWhile(Node::isURI).toList();
    if (properties.size() == arguments.size()) {
      throw createError("text:query has no search string");
    }
    Node search = arguments.get(properties.size());
    String text = getSearchText(search, "text:query");

    Long limit = null;
    String language = search.getLiteralLanguage();
    for (Node option : arguments.subList(properties.size() + 1, arguments.size())) {
      String value = option.isLiteral() ? option.getLiteralLexicalForm() : "";
      Long number = Longs.tryParse(value);
      if (value.startsWith(LANGUAGE_OPTION)) {
        language = value.substring(LANGUAGE_OPTION.length());
        if (!LANGUAGE_RANGE.matcher(language).matches()) {
          throw createError(
              "text:query does not support '%.200s'; expected a language range such as 'lang:en', 'lang:*' or 'lang:none'"
                  .formatted(value));
        }
      } else if (limit == null
          && number != null
          && option.getLiteralDatatype().equals(XSDDatatype.XSDinteger)) {
        limit = number;
      } else {
        throw createError(
            "text:query does not support the argument %.200s; expected one integer limit or 'lang:TAG'"
                .formatted(option));
      }
    }
    return new TextQueryCall(
        outputs,
        properties.stream().distinct().toList(),
        text,
        limit == null ? 0 : limit,
        language);
  }

  /** Also refuses the marker of a parameter, so that the request is compiled with its constants. */
  static String getSearchText(Node search, String predicateName) {
    if (!search.isLiteral()
        || !(NodeUtils.isSimpleString(search) || NodeUtils.isLangString(search))) {
      throw createError(
          "the search of %s must be a constant string, but is %.200s"
              .formatted(predicateName, search));
    }
    return search.getLiteralLexicalForm();
  }

  static StoreException createError(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }
}
