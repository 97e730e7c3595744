package org.nunatak.load.client;

import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.StringReader;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jena.atlas.AtlasException;
import org.apache.jena.atlas.io.PeekReader;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.lang.CollectorStreamRDF;
import org.apache.jena.riot.lang.LangNQuads;
import org.apache.jena.riot.lang.LangTriG;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.ParserProfile;
import org.apache.jena.riot.system.RiotLib;
import org.apache.jena.riot.tokens.Tokenizer;
import org.apache.jena.riot.tokens.TokenizerText;
import org.apache.jena.shared.JenaException;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.Context;
import org.apache.jena.vocabulary.RDF;

/** Parses a text as TriG and N-Quads from each line on, since anything may precede a statement. */
final class StatementParser {
  /** Bounds the time for a text in which the parses from many lines read far. */
  private static final long MAX_PARSED_CHAR_COUNT = 32 << 20;

  /** Most parses fail within a line, and Jena's default buffer has 128 Ki characters. */
  private static final int BUFFER_CHAR_COUNT = 128;

  private static final String PREFIX_CHAR = "[\\w.\\-\\P{ASCII}]";

  /** The start of each line whose first tokens can begin a statement or a directive. */
  private static final Pattern STATEMENT_START =
      Pattern.compile(
          ("(?im)^(?=[ \\t]*+(?:<<|<[^\\s>]*+>(?:\\s++<|\\s*+(?:<[^\\s>:]*+:|[a#{]|%1$s*+:))"
                  + "|\\[\\s*+(?:[<#\\]a]|%1$s*+:)|[({]\\s*+(?:[^a-z]|true|false|%1$s*+:)"
                  + "|@|_:|prefix|base|graph|(?<prefix>%1$s*+):))")
              .formatted(PREFIX_CHAR));

  /** Numbers in parentheses before a word that is no predicate, as in many lines of a log. */
  private static final Pattern NUMBERED_PROSE =
      Pattern.compile("[ \\t]*+\\([\\d ]*+\\) *+[A-Za-z]{2,}+\\s");

  /** Unlike adjacent tags of HTML, a statement of relative IRIs has spaces and a terminator. */
  private static final Pattern SPACED_STATEMENT =
      Pattern.compile("(?m)[ \\t]*+<[^\\s>]*+>\\s++<[^\\s>]*+>\\s++.*[.;,][ \\t]*+$");

  /** A number in parentheses, as in a license, parses as a list but is no statement yet. */
  private static final Pattern LIST_START = Pattern.compile("[ \\t]*+\\(");

  private static final Set<String> LIST_PREDICATES = Set.of(RDF.uri + "first", RDF.uri + "rest");

  private final String text;

  /** Keeps the prefixes and the base IRI from one parse to the next. */
  private final ParserProfile profile =
      RiotLib.createParserProfile(
          RiotLib.factoryRDF(),
          ErrorHandlerFactory.errorHandlerExceptionOnError(),
          IRIxResolver.create("file:///").build(),
          /* checking= */ false);

  private long parsedCharCount;

  private StatementParser(String text) {
    this.text = text;
  }

  /** Returns whether a line begins a statement, or the search has exceeded its limit. */
  static boolean mayContainStatement(String text) throws IOException {
    return new StatementParser(text).searchLines();
  }

  private boolean searchLines() throws IOException {
    if (startsWithStatement(0)) {
      return true;
    }
    for (Matcher start = STATEMENT_START.matcher(text); start.find(); ) {
      String prefix = start.group("prefix");
      if ((prefix == null || profile.getPrefixMap().containsPrefix(prefix))
          && (startsWithStatement(start.start()) || parsedCharCount > MAX_PARSED_CHAR_COUNT)) {
        return true;
      }
    }
    return false;
  }

  private boolean startsWithStatement(int offset) throws IOException {
    if (NUMBERED_PROSE.matcher(text).region(offset, text.length()).lookingAt()) {
      return false;
    }
    boolean startsWithList = LIST_START.matcher(text).region(offset, text.length()).lookingAt();
    // Three tags of HTML parse as a statement of relative IRIs.
    return Stream.concat(parsePredicates(offset, Lang.TRIG), parsePredicates(offset, Lang.NQUADS))
        .filter(iri -> !startsWithList || !LIST_PREDICATES.contains(iri))
        .anyMatch(iri ->
            offset == 0
                || (iri.contains(":") && !iri.startsWith("file:"))
                || SPACED_STATEMENT.matcher(text).region(offset, text.length()).lookingAt());
  }

  /** Returns the predicates of the statements from {@code offset} up to the first error. */
  private Stream<String> parsePredicates(int offset, Lang language) throws IOException {
    StringReader source = new StringReader(text);
    CharStreams.skipFully(source, offset);
    PeekReader reader = PeekReader.make(source, BUFFER_CHAR_COUNT);
    Tokenizer tokenizer =
        TokenizerText.create().source(reader).errorHandler(profile.getErrorHandler()).build();
    CollectorStreamRDF statements = new CollectorStreamRDF();
    try {
      if (language.equals(Lang.TRIG)) {
        new LangTriG(tokenizer, profile, statements, Context.emptyContext()).parse();
      } else {
        new LangNQuads(tokenizer, profile, statements, Context.emptyContext()).parse();
      }
    } catch (JenaException | AtlasException | StackOverflowError _) {
      // The statements before the error count.
    }
    parsedCharCount += reader.getPosition();
    return Stream.concat(
            statements.getTriples().stream(), statements.getQuads().stream().map(Quad::asTriple))
        .map(triple -> triple.getPredicate().toString());
  }
}
