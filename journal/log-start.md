# The log's start
