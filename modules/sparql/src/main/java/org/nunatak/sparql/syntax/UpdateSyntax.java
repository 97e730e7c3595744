package org.nunatak.sparql.syntax;

import java.util.List;
import org.apache.jena.update.Update;
import org.nunatak.term.TermBatch;

/** A parsed update request. */
public sealed interface UpdateSyntax {
  /** A request of only INSERT DATA and DELETE DATA operations, without blank nodes. */
  record Data(TermBatch terms, List<DataBlock> blocks) implements UpdateSyntax {}

  /** Any other request. */
  record General(List<Update> operations) implements UpdateSyntax {}

  /** Parses an update request. An error names its line and column. */
  static UpdateSyntax parseUpdate(String requestText, String baseIri) {
    String text = Lexer.stripByteOrderMark(requestText);
    Lexer lexer = new Lexer(text);
    Data data = new DataUpdateParser(lexer).parseRequest();
    if (data != null) {
      return data;
    }
    while (lexer.readToken() != Lexer.Token.END) {
      // The lexer enforces the nesting limit.
    }
    return new General(JenaParser.parseUpdate(text, baseIri));
  }
}
