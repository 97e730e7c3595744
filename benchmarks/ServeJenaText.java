import java.nio.file.Path;
import org.apache.jena.fuseki.main.FusekiServer;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.text.EntityDefinition;
import org.apache.jena.query.text.TextDatasetFactory;
import org.apache.jena.query.text.TextIndex;
import org.apache.jena.query.text.TextIndexConfig;
import org.apache.jena.query.text.TextQueryFuncs;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sys.JenaSystem;
import org.apache.jena.vocabulary.RDFS;
import org.apache.lucene.store.FSDirectory;

/**
 * Serves a jena-text index of rdfs:label and rdfs:comment at /text. Its searches read only the
 * index, so the statements are not stored.
 *
 * <p>Usage: java -cp jena-fuseki-server.jar ServeJenaText.java PORT INDEX_DIRECTORY [FILE_TO_ADD]
 */
public final class ServeJenaText {
  public static void main(String[] arguments) throws Exception {
    JenaSystem.init();
    EntityDefinition fields = new EntityDefinition("uri", "label", RDFS.Nodes.label);
    fields.set("comment", RDFS.Nodes.comment);
    TextIndexConfig configuration = new TextIndexConfig(fields);
    configuration.setValueStored(true);
    TextIndex index =
        TextDatasetFactory.createLuceneIndex(FSDirectory.open(Path.of(arguments[1])), configuration);
    if (arguments.length > 2) {
      RDFParser.source(arguments[2])
          .parse(
              new StreamRDFBase() {
                @Override
                public void triple(Triple triple) {
                  index.addEntity(
                      TextQueryFuncs.entityFromQuad(
                          fields, null, triple.getSubject(), triple.getPredicate(), triple.getObject()));
                }
              });
      index.commit();
    }
    FusekiServer.create()
        .loopback(true)
        .port(Integer.parseInt(arguments[0]))
        .add("/text", TextDatasetFactory.create(DatasetGraphFactory.createTxnMem(), index))
        .start();
    System.out.println("Ready");
  }
}
