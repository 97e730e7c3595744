FROM maven:3.9-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN bin/build

FROM eclipse-temurin:25-jre
COPY --from=build /source/dist /opt/nunatak
RUN useradd --system --uid 7070 --user-group nunatak \
    && install -d -o nunatak -g nunatak /var/lib/nunatak
ENV PATH=/opt/nunatak/bin:$PATH
USER nunatak
VOLUME /var/lib/nunatak
EXPOSE 7070 8070
ENTRYPOINT ["nunatak"]
# With an empty volume, the node waits for its cluster, or for 'nunatak cluster init'.
CMD ["server", "--data-dir", "/var/lib/nunatak", "--host", "0.0.0.0", "--credentials", "/etc/nunatak/credentials"]
