openapi: 3.1.0
info:
  title: Lumen Dome, for a storefront
  version: "1"
  description: >-
    Every origin serves these routes, so ask another if one is silent. A refusal is one line of plain
    text: 400 for bad input, 401 and 403 for the credential, 404 for an unknown show, 409 for what must
    wait for the end of an upgrade, and 503 for what may be asked again. A request takes up to 1 MiB.
    Later releases may add fields to answers. docs/tasks/storefront.md has examples.
servers: [{url: "https://127.0.0.1:7100"}]

paths:
  /v1/shows:
    get:
      summary: Lists the shows on sale, the newest first
      security: [{tickets: []}]
      responses:
        "200":
          description: The shows that this origin holds
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Show"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/shows/{show}/about:
    get:
      summary: Gives a show's set list, captions and poster
      security: [{tickets: []}]
      parameters: [{$ref: "#/components/parameters/Show"}]
      responses:
        "200":
          description: Files are named by their paths at an origin, which take the same credential
          content: {application/json: {schema: {$ref: "#/components/schemas/About"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/tickets:
    post:
      summary: Sells tickets
      security: [{tickets: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}
      responses:
        "200":
          description: A ticket and its sites for each viewer, in the order's order
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/private-showings:
    post:
      summary: Schedules a showing that is not listed
      security: [{tickets: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ShowingPlan"}}}
      responses:
        "200":
          description: The showing
          content: {application/json: {schema: {$ref: "#/components/schemas/Showing"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/showings:
    get:
      summary: Lists the public showings
      security: [{tickets: []}]
      responses:
        "200":
          description: The showings
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Showing"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/refunds:
    post:
      summary: Ends the tickets that an order or a viewer has so far, and their viewings
      description: An origin takes 256 at a time. To repeat one also ends the tickets that were sold in between.
      security: [{tickets: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Refund"}}}
      responses:
        "200":
          description: Every running origin and site obeys it
          content: {application/json: {schema: {$ref: "#/components/schemas/Refunded"}}}
        "202":
          description: It is committed, and the nodes that are in doubt obey it once they hear of it
          content: {application/json: {schema: {$ref: "#/components/schemas/Refunded"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/viewings:
    get:
      summary: Lists viewings, a page at a time
      description: A page has all viewings of some viewers, and at most 20,000, from 16 MiB of records. It may be empty and have a next.
      security: [{reports: []}]
      parameters:
        - {name: viewer, in: query, schema: {type: string}}
        - {name: show, in: query, description: "An id, or a title for all its versions", schema: {type: string}}
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {name: page, in: query, description: "The last answer's next", schema: {type: string}}
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/Viewings"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/shows/{show}/plays:
    get:
      summary: Counts the plays of a show and of each of its songs
      security: [{reports: []}]
      parameters:
        - {$ref: "#/components/parameters/Show"}
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
      responses:
        "200":
          description: Of the viewings that began in the span
          content: {application/json: {schema: {$ref: "#/components/schemas/Plays"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/shows/{show}/heat:
    get:
      summary: Says where people looked, for up to 900 seconds of a show
      security: [{reports: []}, {metrics: []}]
      parameters:
        - {$ref: "#/components/parameters/Show"}
        - {name: from_s, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: until_s, in: query, description: "By default, 900 s later", schema: {type: integer}}
      responses:
        "200":
          description: A map for each second of which five viewers or more have a trace
          content: {application/json: {schema: {$ref: "#/components/schemas/Heat"}}}
        default: {$ref: "#/components/responses/Refusal"}

components:
  securitySchemes:
    tickets: {type: http, scheme: bearer, description: keys/operator/tickets-token}
    reports: {type: http, scheme: bearer, description: keys/operator/reports-token}
    metrics: {type: http, scheme: bearer, description: keys/operator/metrics-token}
  parameters:
    Show: {name: show, in: path, required: true, description: "An id, or a title for its newest version", schema: {type: string}}
    Since: {name: since, in: query, description: "A time, or ms since 1970", schema: {type: string}}
    Until: {name: until, in: query, description: "A time, or ms since 1970. The span ends just before it", schema: {type: string}}
  responses:
    Refusal:
      description: One line that names the cause
      content: {text/plain: {schema: {type: string}}}
  schemas:
    Id: {type: string, pattern: "^[0-9a-f]{64}$"}
    Texts: {type: array, items: {type: string}}
    Show:
      type: object
      required: [id, title, seconds, byte_scale, published]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        seconds: {type: integer}
        byte_scale: {type: number}
        published: {type: string, format: date-time}
        film:
          type: object
          properties: {source: {type: string}, codec: {enum: [H264, AV1]}}
    About:
      type: object
      required: [show, title, seconds, songs, captions]
      properties:
        show: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        seconds: {type: integer}
        songs:
          type: array
          items:
            type: object
            required: [title, from_s, until_s]
            properties: {title: {type: string}, from_s: {type: integer}, until_s: {type: integer}}
        captions: {type: object, description: By language, additionalProperties: {type: string}}
        poster: {type: string}
        plain: {type: boolean, description: Whether it has a plain rendition}
    Order:
      type: object
      description: docs/tasks/tickets.md explains each field
      required: [viewers]
      properties:
        show: {type: string, description: "An id or a title. It may be absent beside a showing"}
        viewers: {type: array, items: {type: string}, minItems: 1, maxItems: 5000}
        order: {type: string, description: "The shop's own number, of up to 128 bytes"}
        life_s: {type: integer, minimum: 2, maximum: 604800}
        opens: {type: string, format: date-time}
        ends: {type: string, format: date-time}
        showing: {type: string}
        cameras: {type: array, items: {type: string}, maxItems: 7}
        song: {type: string}
        from_s: {type: integer, minimum: 0}
        until_s: {type: integer, minimum: 1}
        countries: {type: array, items: {type: string}, minItems: 1}
        location: {type: array, description: "Latitude and longitude, or a list of those for each viewer"}
        address: {type: [string, array], description: "The viewer's IP address, or a list with each one's"}
        after: {deprecated: true, description: Ignored}
    Sale:
      type: object
      required: [show, tickets, sites]
      properties:
        show: {$ref: "#/components/schemas/Id"}
        tickets: {$ref: "#/components/schemas/Texts"}
        sites: {type: array, items: {$ref: "#/components/schemas/Texts"}}
        cameras: {type: array, items: {$ref: "#/components/schemas/Id"}}
    ShowingPlan:
      type: object
      required: [show]
      properties:
        show: {type: string}
        name: {type: string}
        starts: {type: string, format: date-time}
        in_s: {type: integer, description: In place of starts}
        lobby_s: {type: integer, minimum: 5, maximum: 7200}
    Showing:
      type: object
      required: [name, show, start_ms, lobby_s]
      properties:
        name: {type: string}
        show: {$ref: "#/components/schemas/Id"}
        start_ms: {type: integer}
        clock: {type: string}
        lobby_s: {type: integer}
        unlisted: {type: boolean}
    Refund:
      type: object
      description: Either an order, or a viewer and perhaps a show
      properties: {order: {type: string}, viewer: {type: string}, show: {type: string}}
    Refunded:
      type: object
      required: [connections_ended, down, in_doubt]
      properties:
        connections_ended: {type: integer}
        down: {$ref: "#/components/schemas/Texts", description: "Stopped nodes, which catch up before they serve"}
        in_doubt: {$ref: "#/components/schemas/Texts", description: Why each other node did not confirm it}
    Viewings:
      type: object
      required: [viewings, missing]
      properties:
        viewings: {type: array, items: {$ref: "#/components/schemas/Viewing"}}
        missing: {$ref: "#/components/schemas/Texts", description: Why some site's records are not here}
        next: {type: string, description: Absent on the last page}
    Viewing:
      type: object
      description: docs/tasks/viewings.md explains each field
      required: [ts, started, site, viewer, cid, title, played_ms, bsa, bsda, end]
      properties:
        ts: {type: integer}
        started: {type: integer}
        site: {type: string}
        viewer: {type: string}
        order: {type: string}
        earlier_orders: {type: array, items: {type: string}, description: Of the tickets that were replaced in mid-play}
        country: {type: string}
        cid: {$ref: "#/components/schemas/Id"}
        sold: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        sid: {type: [string, "null"]}
        sn: {type: integer}
        msd: {type: [integer, "null"]}
        played_ms: {type: integer}
        played: {type: array, items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}}
        told: {type: boolean, description: "The player has named its parts and its start"}
        blurred_ms:
          type: object
          propertyNames: {enum: [link, price, sources, cpu, seat, decoders]}
          additionalProperties: {type: integer}
        bsa: {type: integer}
        bsda: {type: integer}
        last_stall: {type: [integer, "null"]}
        stalls: {type: array, items: {type: object}}
        quality_db: {type: [number, "null"]}
        moves: {type: [integer, "null"]}
        refusals: {type: integer}
        pt: {type: integer}
        mtp: {type: [integer, "null"]}
        bytes: {type: integer}
        end: {type: string}
        cause: {type: [string, "null"]}
        piece: {type: string}
        mark: {type: string}
        came: {type: integer}
        trouble: {type: object}
    Plays:
      type: object
      required: [show, whole, songs, uncounted, missing]
      properties:
        show: {$ref: "#/components/schemas/Id"}
        whole: {$ref: "#/components/schemas/Count"}
        songs: {type: array, items: {$ref: "#/components/schemas/Count"}}
        uncounted: {type: integer, description: "Viewings whose parts no site noted, as before release 0.7.0"}
        missing: {$ref: "#/components/schemas/Texts", description: Why some site's records are not counted}
    Count:
      type: object
      required: [title, from_s, until_s, plays, played_s, countries]
      properties:
        title: {type: string}
        from_s: {type: integer}
        until_s: {type: integer}
        plays: {type: integer, description: "Viewings that played 30 s of it, or half if that is less"}
        played_s: {type: integer, description: "By all viewings, each counting a second once"}
        countries: {type: object, description: "Plays by ISO 3166 code; ZZ if unknown", additionalProperties: {type: integer}}
    Heat:
      type: object
      required: [show, title, seconds, maps]
      properties:
        show: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        seconds: {type: integer, description: The show's length}
        maps:
          type: array
          items:
            type: object
            required: [at_s, shares]
            properties:
              at_s: {type: integer}
              shares:
                description: Each tile's mean share of the view, in 6 rows of 12 from the top left, which is at -180 degrees
                type: array
                items: {type: number}
                minItems: 72
                maxItems: 72
