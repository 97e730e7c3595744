package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFilesTest {
  private static final String STATEMENT = "<urn:s> <urn:p> <urn:o> .\n";

  @TempDir Path directory;
  private Path dataFile;

  @BeforeEach
  void writeDataFile() throws IOException {
    dataFile = Files.writeString(directory.resolve("a.nt"), STATEMENT);
  }

  @Test
  void refusesAnEmptyPath() {
    assertThatThrownBy(() -> listDocuments("", false)).hasMessage("an input path is empty");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b.nt.part|''
          b.ttl.gz.crdownload|x
          b.nt_|x
          part-00001|<urn:s> <urn:p> <urn:o> .
          b.txt|@prefix : <urn:> .
          b.txt|PREFIX u: <urn:> u:s u:p u:o .
          b|<?xml version="1.0"?><r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#">
          b|{"@id": "urn:s"}
          b.zip|PK
          b.tar.gz|x
          b.txt|A title before the statements
          b|[] <urn:p> 1 .
          readme_data.zip|PK
          b.log.part|x
          authors.txt|<urn:s> <urn:p> <urn:o> .
          README|<urn:s> <urn:p> <urn:o> .
          citation|[] <urn:p> 1 .
          license_types.txt|PREFIX u: <urn:> u:s u:p u:o .
          notice|<?xml version="1.0"?><r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#">
          version|{"@id": "urn:s"}
          b.graph|<urn:s> <urn:p> <urn:o> <urn:g> .
          b.log|<urn:g> { <urn:s> a <urn:C> }
          b.log.gz|x
          authors.txt|u:s u:p u:o .
          authors.txt|:s a :C
          README|<s> u:p "text"@en, 1 .
          README|[ u:p [ u:q 1 ] ] .
          README|GRAPH u:g { u:s u:p true }
          README|<< u:s u:p 1 >> u:q 2 .
          README|u: a owl:Ontology ;
          """)
  void onlyAReplacementRefusesASkippedFileOfStatements(String name, String text)
      throws IOException {
    Files.writeString(directory.resolve(name), text);

    assertThatThrownBy(() -> listDocuments(directory.toString(), true))
        .hasMessageContaining(name + " may hold statements");
    assertThat(listDocuments(directory.toString(), false)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          README.md|Note: these are <urn:s> <urn:p> statements.
          a.nt.sha256|0123abcd  a.nt
          a.nt.graph|http://example.org/
          count.rq|PREFIX u: <urn:> SELECT * { ?s u:p ?o }
          index.html|<html><a href="http://www.w3.org/1999/02/22-rdf-syntax-ns#">
          _SUCCESS|''
          AUTHORS|Ada Lovelace <mailto:ada@example.org>
          README|<https://example.org/> has the data.
          logo.svg|<?xml version="1.0"?><svg xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">
          load.log|[main] INFO loaded <urn:s> <urn:p> <urn:o> .
          README.md|See [a](a.nt)<br>[b](b.nt)
          LICENSE.txt|x
          CITATION.cff|citation: title: "A"
          COPYING|(1) assert copyright on the software
          aria2.log|[#2089b0 12MiB/100MiB(12%) CN:1 DL:3MiB]
          SHA256SUMS|0123abcd  a.nt
          ontology.owl.html|<html>
          load.nt.log|x
          """)
  void aReplacementSkipsFilesThatAccompanyTheData(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name), text);

    assertThat(listDocuments(directory.toString(), true)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          authors.txt|A title|5000|<urn:s> <urn:p> <urn:o> .
          b.log|'# A comment'|5000|<urn:s> <urn:p> <urn:o> .
          README|'# A comment'|100000|<s> <p> <o> .
          README|A title|200000|<urn:s> <urn:p> <urn:o> <urn:g> .
          README|A title|1|[] <urn:p> 1 .
          README|A title|1|(1) <urn:p> 1 .
          README|A title|1|u:s u:p u:o .
          README|u:s # A comment|1|u:p 1 .
          b.graph|(1 2) # A comment|1|<urn:p> <urn:o> .
          b.graph|(1 2) # A comment|1|u:p u:o .
          b.graph|A title|1|(1 2)a <urn:C> .
          b.graph|A title|1|(1 2) a "text" .
          b.graph|A title|1|(1 2)u:p u:o .
          b.graph|A title|1|(1 2):p :o .
          b.graph|A title|1|(u:a\\%) u:p u:o .
          b.graph|PREFIX : <urn:>|1|(1 2): :o .
          b.graph|BASE|1|<http://example.org/> <s> <p> 1 .
          README.md|A title|1|<urn:s> <urn:p> <urn:o> .
          b.log|[main] INFO|5000|PREFIX u: <urn:> u:s u:p u:o .
          b.log|An entry|1000000|<urn:s> <urn:p> <urn:o> .
          b.md|<!-- A comment -->|100000|<r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#"><svg/>
          b.md|''|1|{"urn:p": 1}
          """)
  void aReplacementRefusesStatementsAfterAHeader(
      String name, String headerLine, int lineCount, String statement) throws IOException {
    Files.writeString(directory.resolve(name), (headerLine + "\n").repeat(lineCount) + statement);

    assertThatThrownBy(() -> listDocuments(directory.toString(), true))
        .hasMessageContaining(name + " may hold statements");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UTF-8|\uFEFF@prefix u: <urn:> .|u:s u:p 1 .
          UTF-16|@prefix u: <urn:> .|u:s u:p 1 .
          UTF-16LE|''|<urn:s> <urn:p> 1 .
          UTF-32|''|<urn:s> <urn:p> 1 .
          UTF-8|@prefix u: <urn:> . u:s undeclared:p 1 .|u:s u:p 1 .
          UTF-8|@prefix : <urn:> . :s :p "\\q" .|:s a :C .
          UTF-8|@prefix u: <urn:> . u:s u:p .|<s> u:p 1 .
          UTF-8|@prefix u: <urn:> . u:s u:p .|[ u:p 1 ] .
          UTF-8|@base <http://example.org/> . <s> <p> .|<s> <p> 1 .
          UTF-8|<s> <p> .|<s> <p> 1 .
          """)
  void aReplacementRefusesStatementsInAnyEncodingAndAfterAnError(
      Charset charset, String firstLine, String statement) throws IOException {
    Files.writeString(directory.resolve("authors.txt"), firstLine + "\n" + statement, charset);

    assertThatThrownBy(() -> listDocuments(directory.toString(), true))
        .hasMessageContaining("authors.txt may hold statements");
  }

  @Test
  void aReplacementSkipsBinaryContentOnlyUnderTheNameOfABinaryFormat() throws IOException {
    Path image = Files.write(directory.resolve("logo.png"), new byte[] {-119, 'P', 'N', 'G', 0});
    assertThat(listDocuments(directory.toString(), true)).hasSize(1);

    Files.move(image, directory.resolve("README"));
    assertThatThrownBy(() -> listDocuments(directory.toString(), true))
        .hasMessageContaining("README may hold statements");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(main) done", "{main} done", "(12) done"})
  void aReplacementSkipsALongLogWhoseLinesStartWithBrackets(String line) throws IOException {
    Files.writeString(directory.resolve("load.log"), (line + "\n").repeat(300_000));

    assertThat(listDocuments(directory.toString(), true)).hasSize(1);
  }

  @Test
  void aReplacementRefusesAFileOfPrefixDirectives() throws IOException {
    Files.writeString(directory.resolve("load.log"), "@prefix u: <urn:> .\n".repeat(3_000));

    assertThatThrownBy(() -> listDocuments(directory.toString(), true))
        .hasMessageContaining("load.log may hold statements");
  }

  @ParameterizedTest
  @CsvSource({"PREFIX u: <urn:>, 3000", "'# step (1) status:', 10000"})
  void aReplacementRefusesAFileWhoseInspectionIsQuadratic(String line, int lineCount)
      throws IOException {
    Path file = Files.writeString(directory.resolve("load.log"), (line + "\n").repeat(100));
    assertThat(listDocuments(directory.toString(), true)).hasSize(1);

    Files.writeString(file, (line + "\n").repeat(lineCount));
    assertThatThrownBy(() -> listDocuments(directory.toString(), true))
        .hasMessageContaining("load.log may hold statements");
  }

  @Test
  void aReplacementSkipsALongPageOfHtml() throws IOException {
    Files.writeString(
        directory.resolve("index.html"),
        "<!DOCTYPE html>\n" + "<tr><td><b>A row</b></td></tr>\n".repeat(10_000));

    assertThat(listDocuments(directory.toString(), true)).hasSize(1);
  }

  @Test
  void aReplacementLoadsASkippedFileThatIsAlsoAnArgument() throws IOException {
    Path file = Files.writeString(directory.resolve("part-00001"), STATEMENT);

    assertThat(listDocuments(List.of(directory.toString(), file.toString()), true)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsARewriteOfTheSameSize(boolean isBeforeOpening) throws IOException {
    InputDocument document = listDocuments(dataFile.toString(), false).getFirst();

    assertThatThrownBy(
            () -> {
              if (isBeforeOpening) {
                rewriteDataFile();
              }
              try (InputStream input = document.openStream()) {
                rewriteDataFile();
                input.readAllBytes();
                document.checkFullyRead();
              }
            })
        .hasMessage("the file changed during the load");
  }

  @Test
  void toleratesTheDeletionOfAnOpenFile() throws IOException {
    InputDocument document = listDocuments(dataFile.toString(), false).getFirst();
    try (InputStream input = document.openStream()) {
      Files.delete(dataFile);

      assertThat(input.readAllBytes()).hasSize(STATEMENT.length());
      document.checkFullyRead();
    }
  }

  private void rewriteDataFile() throws IOException {
    Files.writeString(dataFile, STATEMENT.replace("urn:o", "urn:x"));
    Files.setLastModifiedTime(dataFile, FileTime.fromMillis(1000));
  }

  private static List<InputDocument> listDocuments(String argument, boolean isReplacement)
      throws IOException {
    return listDocuments(List.of(argument), isReplacement);
  }

  private static List<InputDocument> listDocuments(List<String> arguments, boolean isReplacement)
      throws IOException {
    LoadOptions options =
        new LoadOptions(null, null, null, List.of(), isReplacement, false, null, null, null, 1024);
    return InputFiles.listDocuments(
        arguments, InputStream.nullInputStream(), UnaryOperator.identity(), options, _ -> {});
  }
}
