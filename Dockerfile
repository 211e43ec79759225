# An image with Meshcut, for `meshcut submit --kubernetes`. docs/submit.md adds a job to it.
#
#     docker build -t meshcut .
#     docker build -t meshcut --build-arg EXTRAS=cloud,cuda --build-arg PACKAGES='jax[cuda12]' .
FROM python:3.11 AS build
ARG EXTRAS=cloud,monitoring
ARG PACKAGES=
WORKDIR /source
COPY pyproject.toml constraints.txt README.md LICENSE ./
COPY native native
COPY src src
RUN python -m venv /opt/meshcut && /opt/meshcut/bin/pip install --no-cache-dir -c constraints.txt ".[$EXTRAS]" $PACKAGES

FROM python:3.11-slim
COPY --from=build /opt/meshcut /opt/meshcut
# A pod may run as any user, who then has no home and no name.
ENV PATH=/opt/meshcut/bin:$PATH XDG_CACHE_HOME=/tmp/cache USER=meshcut
WORKDIR /job
COPY examples examples
