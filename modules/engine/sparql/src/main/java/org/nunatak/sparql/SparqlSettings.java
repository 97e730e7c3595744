package org.nunatak.sparql;

import java.net.URI;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.nunatak.sparql.syntax.DefaultPrefixes;

/**
 * The settings of a {@link SparqlService}.
 *
 * @param remoteHostPolicy accepts the URLs that LOAD and SERVICE may request
 * @param spillDirectory holds the documents that LOAD downloads
 */
public record SparqlSettings(
    Predicate<URI> remoteHostPolicy, Path spillDirectory, DefaultPrefixes defaultPrefixes) {}
