# A cold site that knows its own CPU
