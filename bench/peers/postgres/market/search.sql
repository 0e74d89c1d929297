\set kind least(200, int(pow(201, random(0, 999999) / 1000000.0) - 0.5))
\set cost random(1, 10000)
select * from listing where kind = :kind and price <= :cost order by price, id limit 20;
