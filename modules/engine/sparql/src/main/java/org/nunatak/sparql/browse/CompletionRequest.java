package org.nunatak.sparql.browse;

/** Asks for the best {@code limit} IRIs that match {@code pattern}, or for their namespaces. */
record CompletionRequest(IriPattern pattern, boolean isForNamespaces, int limit) {
  String getSuggestion(String iri) {
    return isForNamespaces ? IriPattern.getNamespace(iri) : iri;
  }
}
