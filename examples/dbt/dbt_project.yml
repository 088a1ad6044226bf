name: books
profile: books
flags:
  send_anonymous_usage_stats: false
